# Bugs that the fault tests found

No test produced a wrong version or a mixed round. One bug exported wrong data; the others lost a run, gave a stale or
false status, blocked runs or left processes behind.

| Found by | Bug | Fix |
|---|---|---|
| First 300-fault run, 1 of 714 runs | A confirmed run was lost. Its partner site and two servers were down; the confirming server's ledger was truncated 0.02 s after the reply, and the confirming site lost its disks 2.5 s later. The client waited for ever | The client keeps its confirmed requests until the run ends, and repeats them when every server says "unknown" |
| The same run | A server said `running` 26 s after `succeeded`. It had replaced its corrupt ledger while a pull was in flight, and still counted that site as caught up | After a quarantine, servers and sites close their links, and the server forgets who has reported |
| 3,000 randomly damaged ledgers | 20 were not recovered: 10 raised an exception that ends the process, 7 failed every query for ever, and 3 silently gave wrong query results | The owner checks the header, the schema text and `PRAGMA integrity_check` at start: 0 of 3,000. The simulator's work had meanwhile fixed the 6 undecodable schemas among the 10 |
| The long run with seed 1 | Three more runs lost every copy, and the client did not restore them, because one server was down | It also repeats its requests when only the servers that answer say "unknown" |
| The same run | A corrupt record stayed in a ledger across restarts, because no pull read it. At a site, that run's export would fail for ever | The check at start also verifies each record's checksum |
| Reading, then a test | Export did not verify the dataset, so 8 damaged bytes gave a wrong half without an error | `load_half` verifies the checksums |
| Reading, then a test | Runs with one slow site took all of the partner's capacity. A run with a third site stayed `queued` for the test's 90 s | A pair gets two thirds of a site's capacity, and a site two thirds of a server's |
| Reading, then a test | A site reported only 16 lost results, so 16 with an absent partner blocked all other replays | 4 for each partner |
| Access test | A deeply nested request gave status 500 | Status 400, also for invalid UTF-8 |
| The trace of the stale status | The scheduler cancelled and reopened a driver when it stored the decided outcome | Only a cancellation or a conflict interrupts a driver |
| 11,045 single bit flips, with every bit of the header | 7 flips of the header's write version made SQLite treat the ledger as read-only for ever, without a corruption error. The 3,000 random flips had missed that byte | The owner checks the byte at start. Another 7 turn `user_version` into a newer format, which is refused with a message; docs/recovery.md has the remedy |
| Signals to `fedmatch match` | After SIGHUP or SIGKILL its four nodes ran for ever, and the prepared data stayed in `TMPDIR` | SIGHUP unwinds like SIGTERM, and the nodes stop when their parent has exited. After SIGKILL the directory still remains |
| `fedmatch match` with six wrong links | It printed only "Matched". Six links cannot fail the verdict, and only the HTML report said so | The status, `run.json` and the export carry the report's warning |

## Options

**The lost run.** Confirming only after both sites or two servers have stored the request would refuse submits while a
site is offline or with one server, and any fixed number of copies can be lost. The client's copy costs no latency. It
does not help a client that has exited; docs/guarantees.md states that limit.

**The integrity check** reads the whole file: at 100,000 runs (599 MiB, page cache warm) it costs 1.1 s of CPU at each
start, and 1.4 to 1.9 s with the record checksums. `quick_check` does not compare indexes with the table. A checksum on each cursor and flag would cost nothing at
start, but cannot find a record that an index hides. A cursor's number is still unprotected.

**The fair share** lowers the concurrency of a burst on a single pair from 6 to 4 runs at one thread, and from 16 to 10
at eight. Its cost in throughput was not measured. Taking leases away from slow runs would isolate several slow partners
too, but needs a threshold for "slow", and repeats work.

## A wrong guess

The first test of the quarantine passed without the fix, although the long run had shown the bug. It damaged the ledger
just after a run had ended, when the sites' announcements start a pull anyway. It now waits until they are over.

## Failover times

`python -m benchmarks.failover --cells 60000` at 210bf9c: 14 sites of 6,000 meta-cells, 3 servers, 6 shards, 8 cores of
a busy shared machine, three alternating trials. A run alone took 1.21 to 1.28 s.

| Failure | SIGKILL | SIGSTOP | Target |
|---|---|---|---|
| The solving shard: added seconds | 0.03, 0.19, -0.06 | 1.12, 1.26, 1.14 | 2 |
| The driving server: added seconds | 0.15, 0.02, 0.38 | 4.74, 4.88, 5.02 | 10 |
| A site: seconds from its start or SIGCONT to the paused run's next commit | 1.35, 1.58, 1.79 | 0.18, 0.17, 0.18 | 5 |

The p95 of 40 runs at once was 8.35, 8.48 and 10.01 s, and 9.70, 10.00 and 12.38 s with a server and a shard killed after
a quarter of the rounds. A stopped shard costs the 1.2 s silence limit. A stopped server costs the 3 to 4 s in which the
sites notice, or the client's own timeout of 4 to 5.5 s if that is longer.

The same command at 9c241c4, with the 11-round method and a load average of 30 to 44 on the machine's 32 cores. A run
alone took 1.71 to 2.04 s.

| Failure | SIGKILL | SIGSTOP | Target |
|---|---|---|---|
| The solving shard: added seconds | 0.32, 0.00, 0.15 | 1.30, **2.06**, 1.37 | 2 |
| The driving server: added seconds | 0.23, 0.11, 0.65 | 4.09, 4.35, 4.44 | 10 |
| A site: seconds to the next commit | 1.88, 1.78, 1.83 | 0.32, 0.30, 0.30 | 5 |

One stopped shard missed the target. Detection takes up to 1.4 s, which leaves 0.6 s for the repeated solve and for
noise. The burst's p95 was 12.18, 14.64 and 11.68 s, and 21.67, 22.12 and 19.96 s with the failures. That increase was
not profiled. A likely cause: the two remaining servers get equal shares of the runs, but not of the five shards.

## The repeated check

At commit 3728fcd, after the last fix and with the [tightened checker](faults-checker.md), run by a model that wrote
neither the protocol nor the original tests. Each command ran once.

| Command | Result | Violations |
|---|---|---|
| `python -m tests.faults --seed 2` | 300 faults, all in mid-round and covering all 36 pairs of kind and role. 707 runs: 645 succeeded, 62 cancelled. 1,410 exported halves and no clock step | 0 |
| `python -m tests.simulator --seeds 0:50000 --jobs 8` | 60,142 runs, 8,312,428 steps and 8,081 crashes at a durable write. 32 runs were outside the fault model | 0 |

One defect remains. The servers logged "Task exception was never retrieved" with a traceback 8 times, for calls to a
shard whose connection had closed. No run was affected.

At b130cef, `fedmatch match` on 2 million simulated cells a side gave the same version, pairs, scores and embedding with
1 shard and with 8 shards on 8 cores, and with `NUMBA_CPU_NAME=generic` on one core.

## A lost SIGHUP

On 2 cores, `match` once ran to its end after a SIGHUP. The handler raises `SystemExit` in whatever code is running, and
the likely cause is that library code swallowed it; the place was not identified. The handler now also records the signal,
and each progress report raises the exception again.

The fault check at 2d19230, with seed 3, had 300 faults (299 in mid-round), 829 runs and no violation.
