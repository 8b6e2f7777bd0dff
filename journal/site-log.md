# One write-ahead log for a site

**Result.** With the log, the burst's p95 fell from 7.9 to 4.1 s, and from 34 to 4.8 s if each flush of the busiest site takes
100 ms. That site's main process needs 0.09 instead of 0.23 core-s a run. **The target of 0.05 was missed**; see
[what binds](#what-binds).

## The problem

The burst waited for the main process of its busiest site ([where the time goes](where-the-time-goes.md)). Four writers made
94 flushes a run there: the ledger, the records in the mirror, the audit log and the checkpoints. Each request had a thread, and every
system call gave up the GIL, so the holder of the ledger's lock had to regain it from some twenty threads. With slow flushes, that
lock also serialized all runs.

## Measurements

```sh
python journal/experiments/site_log.py DIRECTORY plain slow slow,serial uncached plain
```

Seed 232: 40 runs on 14 sites of 600,000 cells, 22 of them at the busiest site, on 32 EPYC vCPUs. f0278dc ran alternately with that
commit plus the log and the concurrent write of a result; neither has the later, cheaper solves. The busiest site was restarted for each row, and
the other nodes only for the first. Every run succeeded; the script does not score them. The vCPUs waited 2 to 25 s for their host in each
repeat. CPU times are those of the busiest site's main process during the burst, in ms a run.

| Variant | p95, s | Process | Its event loop | With the later application of the log |
|---|---|---|---|---|
| Before | 8.71, 7.91, 7.67 | 255, 233, 226 | 56, 49, 49 | |
| **The log** | 3.89, 4.10, 4.23 | 87, 91, 100 | 51, 54, 57 | 95, 100, 108 |
| The same again, last | 4.31, 4.05, 3.95 | 101, 92, 111 | 59, 55, 57 | 110, 103, 122 |
| The log, deciding every permission again | 5.28, 5.56, 5.72 | 152, 159, 178 | 61, 64, 67 | 162, 169, 191 |
| 100 ms flushes, before | 33.9, 34.0, 34.0 | 223, 231, 204 | 58, 58, 50 | |
| **100 ms flushes, the log** | 4.56, 5.75, 4.77 | 84, 108, 105 | 51, 66, 60 | 106, 131, 127 |
| 100 ms flushes, one group in flight | 5.68, 5.38, 5.36 | 76, 64, 88 | 49, 41, 47 | 99, 87, 111 |

| Change | Gain by itself |
|---|---|
| The log, with requests on the event loop | 7.9 to 5.6 s; 0.07 core-s |
| Permissions that hold until an input changes | 5.6 to 4.1 s; 0.07 core-s. The checks read three directories for each message, on a thread |
| Several groups in flight | 5.4 to 4.8 s with slow flushes, but one repeat was slower than without. It costs 0.02 core-s then |
| A result's copies and the final commit at once | Two sequential flushes instead of five, by the code; not timed alone |

The slowdown with slow flushes is 1.16 (1.13 to 1.40), and was 4.3. It will rise as the burst gets faster: a run has about 18 sequential flushes, one
for each reply that follows a change, and two for its result. The delay is a sleep after each flush, so concurrent ones overlap perfectly. A
volume that limits operations a second was not measured.

## What binds

The profile is flat. On a loaded machine, half of the process's samples were in the interpreter, 22% in the kernel, 7% each in copying and in
SHA-256 with TLS, and 2% in CRC-32. The event loop makes 23,000 Python calls for the 21 requests of a run; no file has more than 6% of its time.

| Part | ms a run | How known |
|---|---|---|
| Event loop: about a third each for links, for the workers' calls, and for the protocol, the outbox and the log | 54 | Measured; the split is from a profile |
| 24 to 34 writes and flushes of the log | 11 to 15 | 0.45 ms each, of which 0.3 remain for 600 bytes |
| The result's two copies, other jobs on threads, and the threads that poll | About 25 | The remainder |

A group is rarely shared on a fast disk: the site commits 100 times a second, and a flush takes a few milliseconds. So the
flushes and the loop alone exceed 0.05 core-s. Fewer rounds or messages would cut both. The process no longer limits the
burst: its loop was busy for 1.2 s of 4.1.

Not built, and together perhaps 15% of the process: an asyncio protocol instead of streams for the workers' channels, and one job
on a thread instead of six when a run opens. Flushing a new segment's directory beside its first write would save a slow disk one flush in 5 s.

## Options

| Option | Finding |
|---|---|
| **A bounded log in front of the existing stores (chosen)** | One file and one flush for each disk. No stored format changes, so there is no migration, and scrubbing, backup and erasure keep their files. It adds code instead of replacing `SiteLedger`, and applying costs 9 ms a run |
| A permanent log as the only store | Not built. Checkpoints have to be deletable, so they would need a second file and a second flush. The log would also need its own repair, and a migration of every record |
| Deltas of records | Not built. A record has at most 18 KB, against 0.5 to 1 MB for the final checkpoint, and no frame depends on another one |
| One line appended to `audit/` for each entry | Replaced by one immutable file for each segment. It can be written again after a crash, and no repair races an append |
| Preallocated or zero-filled segments | 0.30 to 0.45 ms of CPU time for a flush, against 0.46 to 0.63. That is at most 5 ms a run, and filling doubles the bytes written |
| One open descriptor for each copy | No gain over opening it for each group (0.50 against 0.46 ms). It would write to a deleted file, and a concurrent flush could consume its error |
| An own thread pool instead of `run_in_executor` | 75 against 180 µs a job, or 4 ms a run. Not worth the code |
| Dropping the final checkpoint of a succeeded run | It would nearly halve what a run stores. But a server that opens a run which another one has just settled replays it, and that would then repeat every round |
| A lease on the policy | Rejected: an edit takes effect at once. After each group the site reads the policy, and the change times of the tombstone directories and certificate files. For 1 s after a change it remembers nothing, because a second change could leave the timestamps equal |
| An erasure that waits for the serving site | Not built. Overwriting a checkpoint with zeros needs no free space, no lock and no running site |

## What the tests found

- A group that failed on one disk stayed on the other, so commands and the next process used an outcome with one copy. The log now
  overwrites the frames of a failed request. If that fails too, a later entry of the same run wins the tie.
- The fault check read only the data directory's copy of the log at a restart, and reported a lost record in an experiment that damages single
  copies. Its record was not kept, so that cause is inferred. With both copies read, 45 faults of the storage gave no violation,
  nor did 30 power losses and full disks on real volumes.
- Four scenarios of the simulator no longer lost what they meant to lose, because the mirror's log still had it. They apply the log first.

## The audit entry with one flushed copy

Seed 503 of the fault check once reported that site protein-4 had sent a catalog with one flushed copy of its audit entry. It was the first entry
of that process, so its segment had just been created empty. The site was restored from before a withdrawal, and had reached a further
server 0.25 s earlier. Its erasure thread repeats such a withdrawal, and starts with the migration.

`seal_audit_segments` took an empty segment for one without checksums. It waited for the lock, which the append released before its flushes, and replaced both files.
The recorder ignored a flush of a replaced file. The entry was durable in the old and in the new files, so nothing was lost. The mistake about empty segments was
confirmed; the interleaving is inferred from the times. Audit files are now written once, and the migration skips those of the log.

## Structure

`site/state` is the lowest layer of a site, and import-linter enforces the layers above it. `kinds.py` has one row for each kind of file.
One import still points upward: the reader of results asks the migration whether a dataset is blocked. The ctime markers stay in `storage/`,
because servers use them too.
