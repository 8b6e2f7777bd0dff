# Extending the fault check to requests, removals and stalls

## Problem

With servers changed to ignore every cancellation and to confirm submits without a site's copy, the
[first checker](faults-checker.md) reported no violation. Its client resubmitted lost runs, no check tied a confirmed
request to its effect, and its 400 meta-cells reached neither a sampled round nor a scan shard. A model that wrote none of
the fixes under test extended it.

## Design choices

| Question | Options | Choice and reason |
|---|---|---|
| An early confirmation | Wait for a run to be lost; compare clocks; use the server's own order of events | The order. A loss needs two disk faults within milliseconds, and the copy arrives well inside the clock tolerance. The launcher records API replies through aiohttp's response signal |
| Resubmission | An option in `Client`; two `Client` objects | Two objects: the one that submits is asked nothing else, as with the command line |
| Frozen volume | `fsfreeze` on a loop device; blocking in the launcher | The launcher, through an audit hook, `fsync` and SQLite's trace callback. It needs no root. It misses writes to a file that is already open, until their flush |
| Out of memory | `RLIMIT_AS`; `MemoryError` from the solver | The exception. A limit would also fail allocations in OpenSSL and libuv, which is a crash, and crashes are covered |
| Killed commands | A random delay; the Nth file operation | The operation. Most of a command's time is imports |
| Scan shards | Lower the thresholds in the launcher; a second cluster | A second cluster, so that the product is unchanged |
| Stalls | A bound on the time between commits; a check for each cause | Each cause. With 40 runs a healthy run can queue for longer than any useful bound |
| Reference exports | With the final exports; before the first fault | Before. A reference that had lost its own labels made correct runs look wrong |
| Disk faults of shards | Keep; drop | Dropped: a shard stores nothing, so all four kinds were one more crash |

## Wrong guesses

| Guess | Evidence | Change |
|---|---|---|
| 16,000 meta-cells use scan shards, because the server reserves them | No scan: the solver needs 300 million pairs | 22,000, and a record without a scan fails |
| The stall checks work among overlapping faults | On code with the known faults, 66 dense faults gave no report of a hung or failing shard, because a check needs a neighbour that is healthy for 10 s. 12 sparse faults gave 30 | Four stalls run alone first |
| A hung solve is one that was sent during the fault | A busy shard hangs in the solve that it got just before | Any unanswered solve counts |

Errors of the checker, each traced in the record: it took the audit entry of a removal for a leftover file, read a
restarted ledger through a list that omits removed runs, and expected no round index in a release's audit entry.

The first run of 300 faults gave 14 reports of three attempts on a shard without memory. In the episode that was traced,
the server's only other shard was partitioned during the attempts, and the healthy ones attached 7 s later; the check had
accepted a shard that worked at any time of the fault. It now asks for one that was attached at the attempt. The limit of
two attempts is unchanged, the same record has no violation, and the code before the fix still gives 15.

## Can the checks fail?

| Code | Faults | Violations |
|---|---|---|
| `--defect ignore-cancellations` | 5 | 17, in three checks |
| `--defect confirm-without-site` | 5 | 92 |
| Before the fixes for stalls | 12 stalls | 3 of a frozen server, 2 of a hung solve, 25 of a shard without memory |
| Before the fixes for data and outcomes | 46 | SIGBUS from a truncated dataset, two outcomes of one run, exports without delivered labels, replays that a partner's removal blocked |

## Faults of the product that it found first

| Fault | Fix |
|---|---|
| A site's frozen volume left runs without a reason when the blocked write was outside a step | The site times every disk operation that a run waits for |
| A server that was behind refused the removal of an ended run as invalid | It replies 503, so the client tries the next. The first fix exempted the run's owner, and 300 faults with seed 1 found two new owners that were behind |
| A serving site did not complete a killed `remove-run` | It looks for tombstones |
| A killed site's temporary checkpoints stayed until their run was removed | It deletes them at start |

## Results

300 faults each, in 11.5 minutes on 8 cores of a busy shared machine.

| Code | Seed | Runs | Violations |
|---|---|---|---|
| Algorithm version 1, with the fixes for stalls and data | 0 | 848 | 14 from the checker's error above; 0 in the same record once it was corrected |
| Algorithm version 2 | 1 | 740 | 2 refused removals |
| With that fixed | 0 | 920 | 0 |
