# Version 1 against its speed targets

The figures of release 0.1.0 beside the targets and the baseline of that time. They were measured at commit 9c2ccf6, on
the 32-core machine of [benchmarks](../docs/benchmarks.md#conditions), with seed 0 unless another is named.

## The published draw was unusually light

A burst ends when its busiest site does. Over 20,000 seeds, that site has this many of the 40 runs:

| Percentile of the draws | 0.6 (seed 0) | 25 | 50 | 75 | 90 | 95 | 99 |
|---|---|---|---|---|---|---|---|
| Runs at the busiest site | 11 | 15 | 17 | 19 | 20 | 21 | 23 |

The p95 of 10 to 11 s below is therefore a best case. An independent measurement of commit f719981 with seed 7 (20 runs)
gave 17.1 to 18.0 s at 8.8 core-seconds a run, and 17.8 to 18.1 s for the baseline, so on that draw the gain of 1.47
below is absent. Part of the difference is the machine, on which a run took 40% more CPU time.

| Default of `make bench` | Result |
|---|---|
| One other fixed seed | Rejected: a change can again fit one draw |
| A new random seed in each call | Rejected: two commits cannot be compared |
| Seeds 10, 14, 7 and 28, with 17, 17, 20 and 22 runs | Chosen: the first two seeds at the median, and the first at p90 and at p98 |

The check of each answer was also weak: an accuracy of 0.5 from protein to RNA passed, where correct runs have 0.87 or
more. It now requires 0.8 in both directions.

## Targets

`make bench` starts 14 sites of 1 to 3 million simulated cells and 60,000 meta-cells each, one server and 32 shards. It
times three runs alone, reports their median, and then submits 40 runs at once, with Zipf site popularity (exponent 1)
and a seed for each run. It checks every run's certificates, equal versions at both sites, and accuracy against the
planted types; no check failed. Times are from submit to result, at the client. Add `ARGS="--directory DIR"` to keep the
prepared sites for the next call.

| Measure | Target | Measured | Met | Command |
|---|---|---|---|---|
| 40 runs at once, p95 | 12 s | 11.39, 10.01, 10.32 s | On this draw; see below | `make bench` |
| One run alone | 3 s | 2.96, 2.36, 2.48 s | Yes | The same |
| CPU per run, all processes | 8 core-s | 6.44, 6.15, 6.19 core-s | Yes | The same |
| Upload per site and run | 12 MB | 7.11 MB | Yes | The same |
| 40 runs at 100 Mbit/s and 40 ms, p95 | 30 s | 11.61, 11.34, 12.02 s | Yes | `make bench ARGS=--wide-area` |
| One run alone on those links | 6 s | 5.01, 5.20, 5.22 s | Yes | The same |
| 40 runs with `--sample-size all`, p95 | 45 s | 53.0, 48.7 s | **No** | `make bench ARGS="--sample-size all"` |
| Largest process in either burst | 1 GiB | 703 MiB; 844 MiB with `all` | Yes | Both |
| Certified 60,000 x 60,000 assignment (`skew_round2`) | 1 core-s | 0.66 core-s (0.62 to 0.84) | Yes | `benchmarks.assignment shared --repeats 5` |
| The same on 8 shards | 0.3 s | 0.44 s (0.37 to 0.49) | **No** | `benchmarks.assignment shards --repeats 5` |
| Preparing 3 million cells x 5,000 genes on one core | 300 s, 3 GiB | 114 s, 2.00 GiB (load 12 to 21) | Yes | `benchmarks.prepare --threads 1` |
| The same on 8 cores | 60 s, 3 GiB | 59.0, 50.9, 54.3 s, at most 2.15 GiB (load 3 to 6) | Barely | `benchmarks.prepare --threads 8 8 8` |
| Export of 3 million cells as h5ad | 5 s | 9.0, 8.0, 9.0 s; 6.4, 9.5, 5.6 s at load 30 | **No** | `benchmarks.export --directory DIR` |
| A restarted site, server or shard is ready | 2 s | 1.08 to 1.67 s | Yes | `make bench` |
| `fedmatch run status`, process start included | 0.5 s | 0.23 to 0.50 s | Barely | The same |
| `fedmatch match` on `teaseq`, process start included | Seconds | 6.1 s (5.7 to 6.3) | Yes | `fedmatch match` with its `links.csv`, five times |
| The demo on 2 cores, after installation | 120 s | 42, 40, 35 s (load 12 to 21) | Yes | `taskset -c 0,1 make demo` |

The burst has little margin, and **one of two other draws of site pairs missed the target**:

| `--seed` | Runs at the busiest site | p95, s | One run alone, s | CPU per run, core-s | p95 beside other work, s |
|---|---|---|---|---|---|
| 0 (default) | 11 | 10.01 to 11.39 | 2.36 to 2.96 | 6.15 to 6.44 | |
| 1 | 18 | 11.52 | 2.54 | 6.20 | 17.30 |
| 2 | 14 | **13.27** | 2.94 | 6.68 | 14.75 |

The last column is a second burst, during which other work took about 14 of the cores. The CPU time alone bounds a burst
on 32 cores at about 8 s, and two thirds of it is spent at the sites.

`--wide-area` puts a TCP relay on each site's link. The relay models delay and bandwidth, but not TCP slow start or
loss, and its CPU time is not counted. Real links are [slower](../docs/benchmarks.md#separate-machines).

### Missed targets

| Target | Bottleneck |
|---|---|
| `--sample-size all` | CPU. A run takes 36 to 38 core-seconds, 26 to 27 of them on the shards, in ten solves of 60,000 x 60,000 x 64 and the final one. 40 runs on 32 cores therefore need 45 to 48 s. One run alone takes 17 s and uploads 81 MB a site. Mean accuracy is 0.904, against 0.900 at the default |
| 8 shards | The indexes, the coarse level, the bids and the small rescans stay on the lead, which also sends the problem to each scan shard. 1, 2, 4 and 8 shards take 0.94, 0.67, 0.47 and 0.44 s, so a server gives a solve at most 4 |
| Export | Imports, the embedding, writing the cell names as variable-length strings, and first touches of memory, which are slow on this virtual machine: a third of the CPU time is system time. Parquet takes 7.6 to 7.9 s, CSV 5.8 to 6.3 s, and h5ad with a label and ten genes 12.1 to 12.6 s |

The [roofline](speed-roofline.md) puts a run's arithmetic at 0.6 core-seconds, a tenth of the measured CPU time.

## Against the baseline

The [baseline](baseline.md) is commit 9e476ac, with its own preparation and its default of 24 shards. The two
commits ran `make bench` alternately, three times each.

| Measure | Baseline | Current | Baseline / current, medians |
|---|---|---|---|
| 40 runs at once, p95, s | 14.41, 15.13, 15.57 | 11.39, 10.01, 10.32 | 1.47 |
| 40 runs at once, p50, s | 12.85, 13.61, 14.09 | 9.19, 8.38, 8.45 | 1.61 |
| One run alone, s | 4.41, 4.04, 4.20 | 2.96, 2.36, 2.48 | 1.69 |
| CPU per run, core-s | 8.87, 9.33, 9.88 | 6.44, 6.15, 6.19 | 1.51 |
| Of that: sites / shards / server, medians | 7.72 / 1.36 / 0.23 | 4.04 / 2.04 / 0.14 | 1.91 / 0.67 / 1.64 |
| Upload per site and run, MB | 8.30 | 7.11 | 1.17 |
| Largest process, MiB | 1,198, 1,154, 1,229 | 684, 671, 666 | 1.79 |
| Accuracy: mean / worst run | 0.677 / 0.597 | 0.900 / 0.871 | |

## Other targets

| Measure | Target | Measured | Commit |
|---|---|---|---|
| Time added by the loss of the solving shard | 2 s | At most 1.33 s | 9c2ccf6 |
| Time added by the loss of the driving server | 10 s | At most 4.65 s | 9c2ccf6 |
| From a site's return to the next commit | 5 s | At most 1.36 s | 9c2ccf6 |
| A restart with 100,000 stored runs | 2 s | **Missed:** 2.7 s at a server, 3.6 s at a site | 6b9f447 |
| p95 on 1,000 machines | 90 s | 45.8 s | f2e8087 |
| Throughput per machine at 1,000, against that at 60 | 70% | **Missed:** 68% | f2e8087; b7846da at 60 |

On separate machines, the consortium ran commit ce00945, which precedes the speed work on sites and on the final
assignment. The run of 500,000 meta-cells used 1f9a5d8, and the fault check b7846da.
