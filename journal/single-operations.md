# Timings of single operations

These figures are not among the release's targets, and were not measured again for 0.5.0. They are of release 0.3.0 unless a row names another. The machine had
32 AMD EPYC vCPUs and 125 GiB, and was idle unless a load average is stated. The same solve took 0.62 to 1.05 s on it at different times.

| Operation | Measured | Command |
|---|---|---|
| Certified 60,000 x 60,000 assignment of `skew_round2` (during the work on 0.5.0) | 0.67 core-s (0.66 to 0.68; Zen 4, load 28 to 45); that of a simulated run takes 0.3 | `benchmarks.assignment shared` |
| `fedmatch match` on `teaseq`, process start included (0.2.0) | 5.3 s (5.0 to 5.4) | `fedmatch match` with its `links.csv`, three times |
| A label transfer from 2 million RNA cells on 4 cores, the first of its column; a repeated one (0.2.0) | 2.1 to 2.5 s; 0.6 to 0.7 s (load 8 to 31) | `taskset -c 0-3 python -m benchmarks.releases --directory DIR` |
| 100 genes from them (0.2.0) | 5.7 to 6.3 s | The same |
| Behind 20 requests for 100 genes: a repeated label transfer; one gene (0.2.0) | 0.7 s; 5.9 to 7.3 s | The same |
| With a million stored runs at a server: a list; its restart | 0.014 s; 1.3 s (once) | `benchmarks.history --runs 10000` |
| The restart of a site with 10,000 stored runs; with none | 4.3 s; 2.9 s (once) | The same |
| CPU per run with 24 servers, relative to 3: at the servers; at the sites | 1.14 and 1.28; 0.92 and 1.06 | `make bench-scale`, twice |

## Against scipy's dense solver

During the work on 0.5.0, `benchmarks.assignment scipy` solved equal random samples of two 60,000-row inputs on one Zen 4 core, at a load of 28 to 45.
scipy's `linear_sum_assignment` ran once, and its time includes computing the matrix; fedmatch's is the median of three.
fedmatch's objective was at most 6.4e-4 correlation a row below scipy's optimum. At 60,000 rows the dense matrix alone
would take 29 GB, and scipy was not run.

| Rows a side | `skew_round2`: scipy, s | fedmatch, s | `skew_round0`: scipy, s | fedmatch, s |
|---|---|---|---|---|
| 1,000 | 0.021 | 0.004 | 0.21 | 0.006 |
| 2,000 | 0.091 | 0.016 | 2.1 | 0.017 |
| 4,000 | 1.05 | 0.018 | 16.6 | 0.027 |
| 60,000 | | 0.67 | | 0.94 (0.91 to 1.25) |

`skew_round2` matches 72% of its rows. `skew_round0`, on its first 16 of 30 dimensions, matches nearly all, which is slower.

## Measured only for earlier releases

[Version 0.1.0](version-1-speed.md) and the [queue designs](speed-queues.md) have the figures of these commands.

| Command | Measures |
|---|---|
| `make bench ARGS="--sample-size all"` | The burst with all meta-cells in every round |
| `benchmarks.burst --sites 2 --min-cells 5000000 --max-cells 5000000 --metacells 500000 --shards 4 --runs 1` | One run with more meta-cells |
| `benchmarks.failover --cells 60000` | The time that a killed or stopped node adds to a run |
| `benchmarks.fairness` | A run behind another researcher's backlog |

## Draws of the burst

The default of `make bench` is four draws, and its JSON output has each burst and their medians.

| `--seed` | Runs at the busiest site | Share of draws that are at most as heavy |
|---|---|---|
| 10, 14 | 17 | 56% |
| 7 | 20 | 90% |
| 28 | 22 | 98% |

## A large cluster on a virtual clock

`python -m tests.simulator.cluster.large` runs a start, a load and a power loss on a virtual clock, with one core for each site and server and
without the method. For 400 sites, 100 servers and 400 shards it takes half an hour and 9 GiB. [Many links](many-links.md) has its figures.
