# The protocol simulator

## Problem

The promises must hold under any order of messages and crashes. A fault test on real processes tries a few hundred
faults, each at one uncontrolled moment, and cannot replay a failure. Windows of one system call stay untested.

```
python -m tests.simulator --seeds 0:5000 --jobs 4    # prints the first failed seed's trace, then a line of JSON
python -m tests.simulator --seeds 21                 # prints the trace of one seed
```

## What runs

| Part | In the simulator |
|---|---|
| `drive_run`, `Participant`, `merge_records`, `advance_outcome`, `select_owner` | Production code |
| `SiteHost`, the admission of `RunQueue`, `Egress`, `EncodedRound`, `RunStorage`, `files.write_file` | Production code, on an in-memory file system |
| The method and the shard | A hash of all inputs, tagged with the round, the previous matching and the step |
| `Ledger` | A dictionary with `merge_records`; `tests/test_ledger.py` tests SQLite and the cursors on real files |
| `DriverHost`, `Scheduler`, `ResearcherApi` | Restated in `tests/simulator/server.py`, because they are asyncio code |
| Clocks, the `paused` status, signatures, the shard pool | Not simulated |

The first plan was to restate the site host too, and to check the fsync calls in a separate test. Running the real host
and storage instead couples the simulator to their constructors, but all four bugs that the simulator found are in
those two files, and none is in the state machines. A restatement would have found none of them.

The file system gives only POSIX's guarantees: a power loss may drop the content of an unsynced file and the entries of
an unsynced directory. Each seed has 1 to 3 servers, 2 or 3 sites, 1 or 2 runs of 1 to 3 rounds, and 2 to 10 of the 25
kinds of fault, so that rare kinds are not always masked by restarts. Messages arrive in any order. After the faults
stop, every run must settle on every node within 12 scheduler passes, both sites must export the twin's final round, and
a run without a result must leave no file. The twin is computed by a plain loop that does not use the state machines.

## Fault model

| Property | Holds |
|---|---|
| A commit has both acknowledgements; no matching mixes rounds; results come from the final commit | Under every simulated fault |
| Every commit equals the twin's | Unless a shard or site computed other bytes for that run |
| A confirmed submit, cancellation or removal survives | The loss of any one ledger |
| The outcome never changes | Unless both sites lose a ledger that holds an outcome of that run; servers may lose any number |

The last condition is needed. If the protein site forgets its decision, two decisions can exist. If the RNA site later
forgets its copy, it can copy the other one from a server that was offline in between. The two losses need not overlap.
Such runs are counted as `second_outcomes` and skip the liveness check.

A shard or site that computes other bytes is detected only if the round is computed twice. Otherwise the run succeeds
with a version that both sites agree on, but that no replay can reproduce. If a site then loses both copies of the final
checkpoint, its result cannot be restored.

## Bugs

| Found by | Bug | Fix |
|---|---|---|
| 137 of the first 20,000 seeds, with the next row | A crash between the ledger write and the deletion, or a power loss after the deletion, left the halves of a removed or cancelled run on disk for ever | A starting site repeats the deletion |
| The same seeds | A pull on another thread deleted a run's files just before `Accept` or `Finish` wrote them | The host reads the record again after those requests |
| `test_crash_points.py`; none of those 20,000 seeds | A process killed before a directory fsync left a result that its successor saw, acknowledged without writing, and lost at the next power loss | A starting site syncs its storage directories |
| 1 of 80,000 seeds | The format version was the CRC's initial value, which is equivalent to XORing it into the first four body bytes. Two flipped bits made a corrupt checkpoint look like a newer format, which blocked its run | The CRC covers the version's bytes |
| Review, then a failing test | A pull that was in progress during a ledger quarantine stored its old cursor in the new database, so earlier records were never fetched again | A cursor is stored only if it was read from the same file |
| 3,000 single bit flips in a ledger | 29 flips gave undecodable text, which raised an unexpected exception or made the ledger unavailable for ever | Undecodable text is corruption. So is an index entry that points to another run |
| Review, then a failing test | A NaN in a round's metrics made a commit differ from its own decoded copy, which is a conflict and fails the run | Commits are compared by version |
| Review, then a failing test | An `OSError` while a site stored pulled records ended its catch-up task silently | The pull is retried |

One failure was the simulator's own. In 4 of 80,000 seeds, a replay that could never succeed took a site's only lease in
every pass and starved another run. The real scheduler backs off a paused run, so a paused run now skips one pass. The
check and its limit of 12 passes did not change.

Quarantining on every `SQLITE_ERROR` would also cover a damaged column name (12 of the 3,000 flips). It was rejected,
because a release with a wrong SQL statement would then quarantine the ledger of every node at once.

## Independent review of the changes to these tests

A model that wrote neither the system nor the tests read each change.

| Change | Finding |
|---|---|
| A paused run skips one pass | As strict. No check changed, and the real backoff is at least 0.14 s against at most 0.1 s of waiting between passes, so the simulator retries no later than the scheduler. Nothing tested that assumption; `tests/server/test_scheduler.py` does now |
| The ledger corruption test left out a damaged column name | It was weaker: such a ledger stayed unavailable. The later check of the schema text at start recovers it, and a test requires the quarantine. The bit flips, which were not in the repository, are now a seeded test of 300 |
| Repeated requests favour the last 4, and crash countdowns run to 8 or 40 writes instead of 24 | The workload changed with the fix of the first three bugs. The countdown's range is wider, older requests are still drawn, and `test_crash_points.py` covers every write, so nothing was lost |

## The checks can fail

`test_mutations.py` edits the source of one production function at a time, expects a specific violation, and then checks
that the same seed passes without the edit.

| Removed | First seed | Violation |
|---|---|---|
| The server's check of round and parent version | 38 | Summaries of two rounds reach a shard |
| The site's check of round and parent version | 50 | A site computes on scores of another round |
| The site's check of the parent version alone | 396 | A site computes on scores of another matching |
| The acknowledgement comparison | 16 | A commit lacks an acknowledgement |
| The fsync of the checkpoint, of the rename, or of a new directory | 5 | An acknowledged checkpoint is lost |
| The mirror of the final checkpoint | 16 | An acknowledged checkpoint is lost |
| Resumption from the last commit | 2 | A committed round is repeated |
| `Finish` before `succeeded` | 0 | Success without both halves |
| The rule that the first outcome wins | 9 | The outcome changes |
| The RNA site's copy of the outcome | 0 | A settled outcome that one site never held |
| The merge of cancellations | 1 | A confirmed cancellation is lost |
| The report of missing results | 24 | A result is never restored |

Three other mutations survived 2,500 seeds: the server's check of the parent version alone, its check of the shard's
summary digests, and the site's comparison of a repeated step's input. Each matters only after a node has computed other
bytes, and the acknowledgement comparison then still prevents the commit.

## Result

Seeds 0 to 499,999 at commit 03473a0, on 10 processes of a loaded 32-core machine:

| Measure | Value |
|---|---|
| Violations | 0 |
| Runs | 600,040: 432,682 succeeded, 71,976 failed, 48,168 cancelled, 47,214 refused |
| Steps | 82,520,973 |
| Crashes at a durable write | 80,777 |
| Runs outside the fault model (`second_outcomes`) | 303 |
| Time | 308 s; 5.4 ms of CPU a seed |

The test suite runs seeds 0 to 4,999. It also crashes each node at every point before and after a durable write of a
three-round run and of its removal, with and without a power loss.

## Notices, cancellations without sites, and convergence

Three faults were added: a site's notice, a cancellation that the servers settle, and backups restored at both sites at
once. Runs outside the fault model must now also end with one record everywhere. Seeds 0 to 199,999 gave no violation in
240,106 runs and 31.9 million steps, with 157 second outcomes, in 169 s on 12 processes. On the way there:

- Seed 27465 found an old fault. A replay stored the record with only the rounds replayed so far, so a server that had just
  lost its ledger held a success with the wrong final version.
- Seed 80701 deadlocked the simulator itself: its concurrent pull runs on the thread that held the site's deletion lock.
- The mutation of the rule that the first outcome wins a tie is no longer detected, because a site now merges before it
  advances an outcome. A mutation of the stages' order replaces it.
- The mutation of the site's parent-version check is detected by 13 of 10,000 seeds (16 before), but first by seed 2058, so
  the mutation tests search the suite's 5,000 seeds instead of 2,000.

## The catch-up rule in both simulators

The protocol simulator's server now uses the production `PullHistory` and `is_read_quorum`, and a cancellation needs a site.
A second outcome is a violation unless every ledger had lost the first at one time; that happens in 3 of the 5,000 seeds.
Those seeds do not detect the removal of the rule, so a fixed scenario tests it. The three mutations that survived above each
fail a fixed schedule in `test_message_checks.py`.

The cluster simulator's random faults rarely hit the few nodes that hold a new write. Its `--directed` schedules let a
smallest write quorum confirm requests, revert or rebuild up to two of its nodes, disconnect the others, and then read.

| Schedules | Release 0.3.0 | Now |
|---|---|---|
| Random | A violation in 1 of 40 seeds | None in seeds 0 to 129 |
| Directed | A violation in 16 of 20; 2 more fail in the change of servers | None in seeds 0 to 99 |

The suite runs eight directed seeds, which detect four mutations of the quorums. It also counts a burst's messages with 3
shards again, beside 24, under the same limit.
