# The burst of 0.5.0 against 0.4.0, and its roofline

Commit 3d251e55 and 0.4.0 (4aa17ec) alternated three times on one virtual machine with 32 Zen 3 vCPUs. Each prepared its own 14 full-size sites. Seeds 734 and 769
took no part in tuning. No check failed. The later a008c7f7 removes one estimate from the support of populations, and is part of the repetition below.

**The host was overloaded from the middle of the first repeat of 0.5.0 to the middle of its third.** The vCPUs waited 15, 896 and 257 s for it in the repeats of 0.4.0, and 1,288, 823 and 52 s in those of 0.5.0, which also
held the trials with faults. † marks the figures of that period, in which equal work took twice the CPU time. So only the first repeat compares the releases on a quiet host. The bursts were [repeated](#the-bursts-again-on-a-quiet-host), and
[the previous one](where-the-time-goes.md#against-040) has three quiet repeats, without [the last three changes](burst-idle-cores.md).

```sh
.venv/bin/python -m benchmarks.burst --directory DIR --seed 734 769
.venv/bin/python -m benchmarks.burst --directory DIR --seed 734 --wide-area --runs 1
.venv/bin/python -m benchmarks.burst --directory DIR --seed 769 --flush-delay 0.1
```

| Measure | 0.4.0 | 0.5.0 |
|---|---|---|
| **Seed 734, 17 runs at the busiest site:** p50, s | 4.88, 15.91†, 12.29† | 2.16, 4.97†, 4.54† |
| p95, s | 5.31, 17.47†, 13.70† | 2.35, 5.59†, 5.01† |
| One run alone, s | 1.11, 2.68†, 2.76† | 0.64, 1.39†, 1.56† |
| Core-s a run | 2.70, 5.69†, 5.32† | 1.36, 2.58†, 2.65† |
| Accuracy: mean; worst run | 0.908; 0.881 | 0.905; 0.877 |
| **Seed 769, 22 runs:** p50, s | 5.99, 18.12†, 13.82† | 2.15, 5.19†, 2.06 |
| p95, s | 7.73, 22.31†, 17.43† | 2.36, 5.97†, 2.47 |
| One run alone, s | 1.03, 3.05†, 2.72† | 0.59, 1.45†, 0.54 |
| Core-s a run | 2.70, 5.82†, 5.37† | 1.32, 2.61†, 1.30 |
| Accuracy: mean; worst run | 0.906; 0.881 | 0.905; 0.893 |
| p95 with flushes of 100 ms, s | | 3.10, 6.67†, 2.99 |
| **Over 40 ms and 100 Mbit/s:** the first run after a start, s | 2.21, 3.81†, 4.04† | 1.45, 2.36†, 1.38 |
| The median of the next three, s | 2.33, 3.75†, 3.93† | 1.40, 2.44†, 1.34 |
| A restart of a site; a server; a shard, s, in the first repeat | 3.46; 1.52; 1.66 | 3.51; 1.45; 1.54 |
| `fedmatch run status`, s, on the quiet host | 0.49 to 1.13 | 0.39 to 0.44 |

| p95 and slowest status, s | Seed 769† | Seed 734† | Seed 769 |
|---|---|---|---|
| Three healthy servers | 7.98; 0.78 | 5.24; 0.41 | 1.95; 0.07 |
| One hangs at the start | 9.54; 1.56 | 5.68; 0.83 | 2.36; 0.54 |
| One hangs after 0.8 s | 8.61; 0.94 | 6.45; 1.07 | 2.77; 0.54 |
| One takes 1 s for each flush | 10.64; 1.11 | 5.74; 0.81 | 2.19; 0.55 |
| One server, undisturbed | 7.27; 0.45 | 6.47; 0.42 | 2.43; 0.23 |
| A frozen worker | 7.30; 0.35 | 5.85; 0.36 | 2.66; 0.26 |
| 120 releases, delivered in 97 s | | | 2.83; 0.31 |

`make bench-site ARGS="--workers N --warm-up 6 --duration 16 --seed 1"` ran once each, on the quiet host. Without workers and with 8 clients it gave 229 runs a minute at 0.261 core-s a run.
With four and 32 clients it gave 862, at 0.057 core-s in the site process and 0.216 in the workers.

## The bursts again, on a quiet host

f2f34e29 and 0.4.0 alternated three times on another such machine, whose vCPUs waited at most 4.4 s in a repeat. No check failed, and the accuracies were those above.

| Measure | 0.4.0 | 0.5.0 | Ratio of the medians |
|---|---|---|---|
| p95, seed 734, s | 5.08, 5.58, 5.65 | 2.23, 2.48, 2.33 | 0.42 |
| p95, seed 769, s | 7.39, 7.32, 7.66 | 2.32, 2.17, 2.38 | 0.31 |
| One run alone, mean of both seeds, s | 1.07, 0.99, 1.06 | 0.56, 0.61, 0.60 | 0.56 |
| Core-s a run, mean of both seeds | 2.61, 2.67, 2.72 | 1.32, 1.34, 1.35 | 0.50 |

## The targets, and what binds

| Target | On the quiet host | What binds |
|---|---|---|
| A p95 of a third, with 17 runs at the busiest site | **Missed:** 0.44 | The total CPU time. A third is 1.77 s, and the bound below is 1.70 s |
| The same with 22 runs | Met: 0.31 | |
| 1.3 core-s a run | **Missed:** 1.36, 1.32 and 1.30 | The int8 products of the final solve and the cells' choice. The rest of both profiles is flat |
| One run over the slow link in 1.4 s | Just met: 1.40 and 1.34 | 16 round trips are 0.64 s |
| Slow flushes raise the p95 at most 1.5 times | Met: 1.31 and 1.21 | |
| So does each of four faults, with every status in 1 s | Met: at most 1.42 and 0.55 s | On the overloaded host, the slowest status exceeded 1 s in three of six bursts with a faulty server |
| A loss of mean accuracy of at most 0.002 | **At the limit:** 0.003 and 0.001, from means rounded to three digits | Not traced. The reference is 0.4.0, so this includes every change of the preparation and the method |
| Four workers give three times the rate, and 300 runs a minute | Met: 3.8 times and 862 | |
| The site process keeps 15% of the work | **Missed:** 22% | It alone stores and sends: 15 group commits, 13 calls and 6 MB from the workers in each run. [Its profile](burst-idle-cores.md#the-sites-main-process) is flat |

## The roofline

This is the first repeat of seed 734.

| Resource | Core-s a run | Bound on the burst, s |
|---|---|---|
| The shards | 0.59 | |
| The sites' workers | 0.51 | |
| The sites' main processes | 0.19 | 1.6 for 17 runs, if one core had to do all of it |
| The server, in two processes | 0.07 | 1.4 |
| **All, on 32 cores** | **1.36** | **1.70** |
| One run alone | | 0.64 |
| The arithmetic, [as estimated earlier](where-the-time-goes.md#the-table) | 0.13 | 0.17 |

The p95 is 1.4 times the bound. The rest is [idle cores at the start and the end](burst-idle-cores.md). A burst on three servers took 1.95 s, once, but it was not the first after a start.
