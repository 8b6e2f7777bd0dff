# The burst's critical path: the server's event loop

## Problem

38% of the CPU capacity was unused during a burst, and the cause was unknown. The candidates were Linux's scheduling, the runs' lockstep, the
single server and the busiest site's main process.

**The p95 was the CPU time of the server's event loop plus 0.65 to 0.9 s**, whatever else was varied. That loop was running in
89 to 96% of the samples of the first 1.8 s. The rest is the last runs' final solve, result and outcome.

All bursts here ran on an idle virtual machine with 32 EPYC vCPUs (Zen 3): 40 runs of seed 232, a tuning seed, on 14 full-size sites. They checked
that every run succeeded, but not the accuracy. Variants alternated within a table. The host's speed drifted by up to 20% within minutes, and
the tables are from different commits, so compare only the rows of one table. A first burst after a start
and a later one took about equally long, so most rows have one of the former and two of the latter.

## Scheduling: no gain

At 81004860, in which the workers still used twice today's CPU time:

| Variant | p95, s |
|---|---|
| Unchanged | 3.75, 3.67, 3.49 |
| All nodes in one session, so in one autogroup | 3.58, 3.72, 3.50 |
| Also workers and solves at niceness 7 | 3.52, 3.55, 3.69 |
| Also 8 workers of one thread instead of 4 of two | 3.40, 3.47 |
| Also time slices of 0.1 ms for the event loops | 3.42, 3.45 |
| Also at most 24; 16; 10 runs in the early rounds, the busiest site's first | 3.28; 3.52, 3.32; 3.36 |
| Only the limit of 16 | 3.41 |
| 8 workers, one session, and `SCHED_IDLE` for workers and solves | 3.58, 3.28 |

A fixed limit would cost throughput over a long link. `experiments/round_turns.diff` has the form that needs none: whenever the loop is idle, the
oldest waiting run starts its next solve. It gave 2.81, 3.14 and 3.04 s against 2.87 to 3.33 s, a p50 about 0.1 s lower, and up to 40 MiB less at the
server. **It was rejected.** An order changes which run waits, but the last one still starts its final solve when the server has done nearly all its work.
Sending `Finish` only from an idle loop gave 2.85 to 3.01 s.

## The server's CPU time

A saturated server needs about 4 ms for each megabyte that it relays, 5 ms for the client's handshake and 20 ms for everything else in a run
(`experiments/relay_load.py`, on a loaded machine, with 8.5 and 4.5 MB). No Python function has more than 2% of it.

| Option | The loop's ms a run, in `relay_load.py` | Decision |
|---|---|---|
| Before, with the smaller arrays | 42 to 46 | |
| Commits collect for 2 ms per active run instead of 10 ms; no flush is awaited between the stages of a success; `TCP_CORK` around a frame | 41 to 47 | No measurable gain. Only the first stays |
| `TCP_CORK` alone, in the burst | 50 to 53, against 45 to 53 without | Rejected (`experiments/corked_frames.diff`). It saves the packet in which aiohttp sends a large frame's header |
| Two processes terminate TLS | 26 to 29 | |
| **One process terminates TLS (chosen)** | 27 to 29 | That process needs about 27 ms itself, so the total rises by a quarter. A server with under four cores has none |
| Three servers, in the burst | 20 to 25 each | A p95 of 2.5 to 2.9 s against 2.9 to 3.3 with one, all without that process |
| Threads for TLS | Not built | `ssl` returns one record of 16 KiB for each acquisition of the GIL |
| Processes that also parse messages and keep the arrays in shared memory | Not built | It might leave 18 ms, but the arrays' lifetimes would span processes |

One process instead of two also avoids a new kind of failure. If it hangs, the whole server is silent, which the protocol handles. If it ends, all connections end.
The server still checks each request's certificate against its own revocations. The costs are 0.2 s of a server's start, a further interpreter's memory, and
about 0.2 MB more on a saturated link that a small message cannot overtake.

In the burst at 2e977bcf, **the process gained 0.15 s**, less than the 0.5 s that it took off the loop, because the total CPU time then binds:

| Variant | p95, s | The loop, core-s |
|---|---|---|
| Without the process | 2.48, 2.52, 2.35, 2.46, 2.45 | 1.6 to 1.7 |
| **With it** | 2.38, 2.28, 2.35, 2.33, 2.30, 2.22 | 1.1 to 1.2 |
| With it, one session, and workers and solves at niceness 7 | 2.35, 2.44, 2.30 | |
| With it, the shards' autogroups at niceness 10, and workers at 7 | 2.45, 2.31, 2.26 | |
| With it, and a site's group commit waiting up to 10 ms for an idle loop | 2.36, 2.30, 2.35 | |
| With it, and 8 workers of one thread | 2.30, 2.14, 2.26 | |

The last row also saves the workers 9% of their CPU time. It was not chosen: it doubles their number, at about 100 MiB each, and a single run's result gets one thread.

The server awaits its write between the stages of an outcome again. Without that, seed 996 of the simulator lost an unreported outcome
at both sites before the server had a copy. That is outside the fault model, but the saving was not measurable. Seed 1303 of the fault check
also saw a server send an outcome before it had stored it.

## The busiest site

With three servers the p95 was 2.5 to 2.9 s, and the busiest site's event loop was idle for only 4 to 20% of the time.

| Finding | Change | Gain by itself |
|---|---|---|
| Once the catalog had been reloaded, each group commit compared it by value | Keep the newest equal copy, so that the comparison is by identity | 11.6 of the loop's 124 ms a run under cProfile |
| For the first 0.6 s, the loop waited for the GIL 47% of the time. Each opening ran four checks on threads, with some 70 `stat` calls | The first check's result serves the other three | Three jobs and about 5 ms a run under cProfile |
| Paths of the log's segment, and a ranking of all workers, for each step | Computed once; a round stays in its worker without a ranking | About 4 ms a run under cProfile |
| The log's writes | None. Without any write the p95 was 2.39 and 2.19 s, and with open `O_DSYNC` descriptors 2.62, 2.47 and 2.35 s | [An open descriptor can lose an error](site-log.md#options) |
| A switch interval of 0.5 ms | None: 2.65 and 2.49 s | |

## Two regressions against 0.4.0

- **A site's restart** took 4.2 s instead of 3.3. The site checks its kernels first, so that only one process compiles. Each worker then loaded numba (0.45 s),
  checked the kernels (0.55 s) and read the whole dataset, one after the other. It now loads numba during the site's check, and reads during its own. The restart took 2.94 and 3.45 s.
- **The server's memory** was 254 MiB instead of 194. Its peak follows the number of runs that are in their final round at once, which 0.4.0's slow site had spread out: ordering the runs
  lowered it from 234 and 240 MiB to between 189 and 222. The smaller arrays brought it to between 188 and 214 MiB. With the process for TLS, the main one has 145 to 173 MiB. The other one's peak was not
  measured in the burst, so **their sum is probably still above 0.4.0's**.

## Wrong guesses

- Autogroup scheduling and the priority of the workers looked like the cause of the unused cores. The cores were unused because the server could not feed them.
- Lockstep looked like a defect. It is about as good as any order for the last run.
- The server's Python code looked like the place to save. Two thirds of its time is in TLS, sockets and copies.
- A process for TLS was at first rejected on an estimate, as too much code for 8%. A prototype of 150 lines settled it in minutes.
