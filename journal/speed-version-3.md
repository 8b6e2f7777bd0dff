# The burst of version 3 against version 2

**Problem.** The burst had to finish four times faster than with b604dfd. Each change was measured alone in its own entry:
[the rounds](speed-rounds.md), [the cells](speed-cells.md), [the lead shard](assignment-speed.md),
[admission](site-admission.md), [workers](site-workers.md), [the server](speed-relay.md) and [threads](speed-32-cores.md).
This entry has their sum on 32 cores; [separate machines](scale-machines.md) have their own.

## Zen 3

`benchmarks.burst`, with a new start for each draw, in the order of the rows. 9d86c5b precedes the last change of the scan
kernel. Each cell has seed 212, then seed 232. Every result was scored, and no check failed.

| Commit | p95, s | One run, s | Core-s a run | Seconds that the vCPUs waited for the host |
|---|---|---|---|---|
| b604dfd | 23.06, 27.20 | 4.31, 4.11 | 9.93, 9.92 | 151 |
| 9d86c5b | 6.15, 6.45 | 1.33, 1.32 | 3.39, 3.17 | 93 |
| b604dfd | 17.36, 18.71 | 4.28, 2.62 | 9.07, 8.14 | 15 |
| 9d86c5b | 4.36, 4.99 | 0.90, 0.92 | 2.67, 2.64 | 0 |
| b604dfd | 16.15, 25.27 | 2.83, 2.76 | 8.76, 9.59 | 10 |
| 9d86c5b | 4.61, 5.71 | 1.07, 1.11 | 2.80, 2.83 | 6 |

The two benchmarks differ in their order. That of b604dfd times its three single runs first, so they are cold and its burst
is slightly warm. This overstates the gain of a single run, and understates that of the burst.

Mean accuracy from protein to RNA fell from 0.918 to 0.908. The speed work
[accounts for none of that](version-3-accuracy.md); the noise, the caps and the declared lineages were not separated on these
sites.

## Zen 5

The same at 64ce5c1, on an otherwise idle machine. No check failed.

| Repeat | p95, s: b604dfd | 64ce5c1 | One run, s: b604dfd | 64ce5c1 | Core-s: b604dfd | 64ce5c1 |
|---|---|---|---|---|---|---|
| 1 | 15.70, 18.90 | 3.84, 4.36 | 2.62, 2.93 | 0.96, 1.05 | 6.62, 6.81 | 2.11, 2.24 |
| 2 | 18.47, 18.61 | 3.74, 5.07 | 3.20, 2.73 | 0.94, 0.94 | 6.98, 6.92 | 2.01, 2.26 |
| 3 | 14.78, 16.61 | 3.80, 3.91 | 2.87, 3.00 | 0.93, 0.92 | 6.56, 6.66 | 2.07, 2.03 |

## Roofline

| Resource | Bound | Measured | Distance |
|---|---|---|---|
| 32 Zen 3 cores, at the measured 2.8 core-s a run | 3.5 s | 4.6 s | 1.3 times |
| Arithmetic of the final solve, Zen 5 | 0.06 core-s | 0.32 | 5 times |
| Arithmetic of a result of 2.8 million cells, Zen 5 | 0.06 core-s | 0.17 on an idle one-core machine | 3 times |
| The link of a site with 22 runs: 48 MB at 100 Mbit/s | 3.9 s | 8.2 s | 2.1 times |

On 32 cores the burst is now bound by its total CPU time, half of which is the lead shard's. On one-core machines it is
bound by the busiest site's core, which had no idle time for most of a traced burst.
