# The fault experiment and its checker

## Problem

The simulator runs the state machines, but not the schedulers, sockets, threads, SQLite files or the client. The
promises needed a check on real processes, by a model that had not written the system.

## The list that the checks were written from

| Source | Promise |
|---|---|
| Promises 1 to 5 | See docs/guarantees.md |
| Protocol | One version for each round; a checkpoint is flushed before its acknowledgement; success means that both sites hold their halves; a repeated submit is harmless; a confirmed submit is never lost; a reported outcome never changes; a cancellation stops the work |
| Recovery | A server with an old disk merges before it answers and names unreported sites; a site with an empty disk replays; the audit log survives in the mirror; every server has the full run list; three shard crashes pause a run |
| Load | A slow or absent site delays only its own runs; runs queue instead of exhausting memory |
| Privacy | Only meta-cell-level arrays leave, after their audit entry; errors hold no name, value or path; no server file holds a slot; a server cannot lower a floor; identity comes from the certificate |

The checks were written after reading the message types and the code, which the recorder needs, but each one restates a
line of this list. The pause after stalled work is not checked on real processes.

## Design choices

| Question | Options | Choice and reason |
|---|---|---|
| Where to record | Hooks in the product; a TLS-terminating proxy; a launcher that wraps `Connection` | The launcher. It needs no product change, and it also sees `fsync` and ledger writes |
| Ordering | Wall clocks; order within a process | Both. A commit follows its acknowledgements by about a millisecond, far below the 0.2 s clock tolerance, so the sharp checks use one process's order |
| Full disk | A small tmpfs; `RLIMIT_FSIZE` | The limit: it needs no root, leaves no mount behind, and keeps `fsync` real. It would stop the record too, so that passes through a pipe |
| Twins | One for each run; a pool of specs | 60 specs, each run once before the faults. One twin for each run would double the cost |
| Aim | Random times; wait for a round | The injector reads the end of the target's record and strikes within 0.1 s of a step. The checker confirms it: 298 and 300 of 300 in the first two long runs |
| Named tests | Sleep and hope; hold a message | A second launcher holds a chosen request or reply while heartbeats continue |

## Errors of the checker

Each was traced in the record before the checker changed. No limit, seed or workload changed. The next section reviews
these corrections.

| False report | Cause | Correction |
|---|---|---|
| 17 unflushed checkpoints | Flushes were keyed by version, and two runs of one spec share versions | Keyed by run and version |
| 1,116 missing audit entries | The entries saved before a site lost both disks were not read | Read them |
| 297 late pauses | The virtual machine was suspended for 16 s: no process has an event then, the wall clock stepped and the monotonic clock did not | The client records clock steps, and durations start after the last one |
| 6 missing audit entries | One site's log was collected while another site's export was still causing a replay | Logs are collected after the sites have stopped |
| 11 results before their `Finish` | Call ids restart with the process, so a later replay overwrote the request | Requests and replies are paired within a process |
| A shard "exited by itself" | It got SIGHUP while stopped, in the second in which the shell that had started the experiment exited. The product never sends that signal | Nodes start in their own session. The same seed was then run again |
| A server exited at every start | The launcher's own read of the ledger raised an exception on a corrupt record | The launcher treats that disk as changed. The incident also exposed two product bugs |
| 71 MiB of growth in the memory test | The baseline was read after two of the four admitted runs had computed | It is read after all of them |

## Independent review of the corrections

A model that wrote neither the system nor the tests read each change. The first two corrections precede the checker's
first commit, so they were judged from the current code.

| Change | Finding |
|---|---|
| Flushes keyed by run and version | Stricter: one run's flush no longer covers another's |
| Saved audit entries are read | As strict. Only a fault that destroys both disks saves them, and an entry must still precede its message |
| Clock steps | **Weaker.** A step of 0.5 s excused all the time before it. Now only the step's own duration is subtracted, the totals count the steps, and a doctored record tests it |
| Audit logs collected last | As strict: the comparison of times is unchanged |
| `Finish` paired within a process | Stricter: a request to an earlier process no longer matches |
| Own process session, and seed 2 run again | Valid. The signal came from outside the experiment, an exit is still a violation, and the seed was kept |
| An unreadable ledger counts as a changed disk | **Weaker.** A node that corrupted its own ledger would have skipped `announced_records_survive_restarts`. It now counts as empty, which is a violation if the previous process announced a record |
| Memory baseline | As strict. The baseline is higher, but 160 more runs must still add under 64 MiB, and the limits of 1 GiB and 16 started runs are absolute |
| Not listed above: the final run list got its own drain period | **Weaker** by up to 240 s. It shares the load's period again |
| `test_sql_error_is_reported_without_a_quarantine` rewritten | As strict for a defective query. Its old input, a damaged column name, must now be recovered from, but that test did not assert the quarantine; it does now. [faults-bugs.md](faults-bugs.md) has the bug that a wider version found |

## Can the checks fail?

`test_promises.py` edits a real record in 34 ways, at least one for each of the 22 checks. Three defects were also put
into the product:

| Defect | Violations |
|---|---|
| No `fsync` of a checkpoint | 299 in 6 runs |
| Score blocks leave without an audit entry | 504 in 8 runs |
| The driver does not store its commits | **0** at first: the only check compared announcements with the disk after a kill, which few of the faults are. A new check orders ledger writes and sends: 182 in 8 runs |

## Defects chosen by an independent model

A model that wrote neither the system nor the checks planted each defect alone, in a copy of a36e864. Each experiment
had 4 sites, 12 runs in flight and seed 0. Every violation that was printed names the defect's effect. The control, with
12 faults, gave 0 violations before and after the changes.

| Defect | Faults | Violations | Change to the check |
|---|---|---|---|
| Dataset reads skip the chunk checksums | 16 `corrupt-dataset-while-serving` | 128 | |
| A removal keeps the mirror's checkpoints | 6 `kill` or `killed-run-removal` | 10 | |
| Export ignores lost releases | 6 `empty-disk-and-mirror` | 11 | |
| A server with a frozen volume stays ready | 47 of every kind | 41. A first try with 2 `frozen-volume` gave 0: the server's only stall lasted 3.9 s, less than the deadline | |
| The pool ignores a shard's failures | 4 `out-of-memory` | 47 | |
| Checkpoints and results are read without their CRC | 12 `corrupt-files-while-serving` | A traceback and no report, then 82 | An export's exception is a violation |
| Ledgers use `synchronous = OFF` | 8, then 4 `kill` | **0**, then 7 | The launcher records the setting of every writing transaction |
| Audit entries are not flushed | 4 `kill` | **0**, then 3,277 | A message needs two flushed copies of its entry |
| Catalogs leave without an audit entry | 4 `kill` | **0**, then 12 | Catalogs are compared by digest, and releases by kind |
| The final summary and its schema gain one cell index for each meta-cell | 4 `kill` | **0**, then 4 | No column of 128 or more rows may hold distinct non-negative values |

The four misses have two causes: SIGKILL loses no unflushed write, and the privacy checks saw only shapes. Still unseen
are an unflushed result or release, and an index that is encoded, for example split over two columns.

| Correction of a test | Finding |
|---|---|
| `check_failing_shards_are_avoided` counts only shards that were attached at the attempt | Valid: a server cannot use a shard that attaches later. It no longer needs that shard to have solved anything, and it finds the defect above |
| The privacy test ignores one 4-byte match in an array of 1- or 2-byte integers | Valid, and slightly weaker. Such an array cannot hold a planted value as an element, and each value is planted 10 times. A single value that is disguised as such bytes would pass |
| `test_access.py` expects "is hidden" when another researcher cancels | **Weaker:** the visibility filter now answers before the signature check. The test again sends a cancellation that another researcher has signed |
| The simulator's outcome check allows a second outcome after a cancellation without sites and a lost ledger | Weaker for that new situation only, and stricter in the end: such runs must now converge |

## Results

14 sites of 4,000 cells, 3 servers, 6 shards and 40 runs in flight, on 8 cores of a busy shared machine. Every row
covers all 36 pairs of fault kind and role in mid-round. [faults-bugs.md](faults-bugs.md) describes the product's bugs.

| Code | Seed | Faults | Runs | Violations |
|---|---|---|---|---|
| First version | 0 | 300 | 714 | One lost run and one stale status, besides false reports |
| After the fixes | 0 | 300 | 1,155 | 0, once the pairing of `Finish` was corrected (same record) |
| The same, with 4 sites of 200,000 cells, 8 shards that scan for each other, and 2 runs in flight | 2 | 72 | 19, then 14 | The SIGHUP, then 0 |
| The same | 1 | 300 | Not counted | Stopped: the launcher kept a server down, and three lost runs were not restored |
| With the 11-round method (ce00945) | 0 | 300 | 682 | 0 |
| With all fixes (dea4548) | 1 | 300 | 544 | 0 |

That model ran `make faults` twice with the stricter checks and today's fault kinds, on a busy 32-core machine:

| Code | Seed | Faults | Runs | Violations | Seconds |
|---|---|---|---|---|---|
| Product code of 648afff | 1 | 300 | 740 | 0 | 692 |
| 5c366fa | 11 | 300 | 907 | **60** | 672 |

All 60 concern 10 succeeded runs of one pair of sites, and none is a wrong result. Within 14 s, the protein site got an
old data directory, the three servers got truncated files, an empty disk and corrupt files, and the RNA site lost both
disks. No ledger held the runs afterwards. The protein site's mirror still held their results, but without a record
`site runs` omits them and export fails with advice that cannot work.

**This is open.** The check was not changed and the seed was not repeated. The proposed fix stores the settled record
beside the result in the mirror, and merges it into the ledger at start. It must not undo a removal or a withdrawal.

## Five excused histories

An independent review built five histories that the checks accepted. Each is now a violation, with a test in
`test_loss_records.py` or `test_membership_copies.py`.

| History | Rule now |
|---|---|
| A copy stays damaged for 1,000 s, and the other is then lost | Damage is no excuse after 60 s without a fault of the site |
| The last copy vanishes during a kill | The fault must be one that destroys files |
| A result vanishes while datasets are corrupted | That fault excuses no result or release |
| A leaving server never adopts the membership | Without a fault, it has to hold it after 5 s |
| A pause of 0.1 s excuses 15 s | A paused site gets no time to start |

## Seed 307

At 7b30032, 2,346 runs under 460 faults took 24 minutes and gave three violations, all in `burst`. None is fixed, and no check
was relaxed for them.

- **A cancelled run was `queued` again,** and then cancelled a second time. Only the three servers and the protein site had
  the outcome, and overlapping faults emptied or reverted all four within seconds. That is a known limit.
- **A site waited for its steward.** It was restored with its mirror, and lost data and mirror 8 s later, amid faults of all three
  servers. That equals a restore without the mirror, but the check looks only for that kind of fault.
- **A site waited although two servers seemed able to vouch.** All three had restarted within 8 s of its restore. One got the
  site's last page 0.2 s before a SIGSTOP of 10 s. A server counts a page only after it has stored its records, and the link had
  closed by then; the check counts its receipt. This cause is inferred from the record and the code, and was not reproduced.
  Counting `has_withdrawals` at the receipt might avoid the wait, and is untried.
