# Version 1 against its speed targets

The figures of release 0.1.0 beside the targets and the baseline of that time. They were measured at commit 9c2ccf6, on
a KVM virtual machine with 32 AMD EPYC (Zen 5) vCPUs at 2.6 GHz and 125 GiB, with seed 0 unless another is named. The
other [conditions](../docs/benchmarks.md#conditions) are those of the current benchmarks.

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
loss, and its CPU time is not counted. Real links are [slower](#separate-machines).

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

## Growth with the number of meta-cells

One run alone, with 10 cells a meta-cell and 4 shards, on 16 cores at a load of 3 to 6. The time is the median of three
runs, and the CPU time that of a fourth.

```sh
.venv/bin/python -m benchmarks.burst --sites 2 --min-cells 5000000 --max-cells 5000000 --metacells 500000 --shards 4 --runs 1
```

| Meta-cells a site | Cells a site | Run, s | CPU, core-s | Of that, shards | Upload, MB | Largest site / shard, MiB | Accuracy |
|---|---|---|---|---|---|---|---|
| 6,000 | 60,000 | 1.68 | 1.9 | 1.0 | 5.1 | 238 / 261 | 0.896 |
| 20,000 | 200,000 | 2.01 | 2.9 | 1.5 | 5.8 | 308 / 271 | 0.902 |
| 60,000 | 600,000 | 2.59 | 4.8 | 2.3 | 7.1 | 502 / 312 | 0.901 |
| 200,000 | 2,000,000 | 6.86 | 16.1 | 9.8 | 11.7 | 656 / 530 | 0.904 |
| 500,000 | 5,000,000 | 20.5 | 51.9 | 37.6 | 21.6 | 1,048 / 946 | 0.901 |

The sampled rounds cost the same at every size. The final solve grows faster than linearly and dominates from 200,000
meta-cells on.

## Failures

`benchmarks.failover --cells 60000` runs 14 sites of 6,000 meta-cells, 3 servers and 6 shards, here on 8 cores at a load
of 4 to 21. Each trial alternates a run of 1.7 to 1.8 s with the same run, in which a node fails after half of the rounds.
Every run ended in the version of the undisturbed run.

| Failure | SIGKILL, s | SIGSTOP, s |
|---|---|---|
| The solving shard: added time | -0.09, 0.05, 0.16 | 1.33, 0.97, 1.30 |
| The driving server: added time | 0.07, 0.03, 0.29 | 4.62, 4.65, 4.61 |
| A site: from its start or SIGCONT to the paused run's next commit | 1.26, 1.26, 1.36 | 0.28, 0.25, 0.26 |

The p95 of 40 runs at once on those 8 cores was 11.3, 11.3 and 11.5 s. With a server and a shard killed after a quarter
of the rounds it was 17.0, 17.7 and 12.4 s. The lost shard explains at most 2.3 s of that. The likely cause of the rest,
which was not profiled, is that the two remaining servers get equal shares of the runs but not of the five shards.

## 200 processes

`make bench-scale` starts 120 sites of 5,000 cells, 8 servers and 72 shards, and submits 300 runs at once; the busiest
site is in 31 of them. 290 runs share their spec with another, whose version must be equal. One measurement:

| Runs a minute | p50 / p95 / maximum, s | Violations | Core-s a run: sites / servers / shards | Idle cores of a site / server / shard |
|---|---|---|---|---|
| 1,115 | 8.5 / 12.4 / 16.1 | 0 | 0.51 / 0.17 / 0.67 | 0.004 / 0.016 / 0.001 |

The machine's CPU is the main limit: 300 runs of 1.34 core-seconds fill 32 cores for 12.6 s.

## 100,000 stored runs

`benchmarks.history --runs 100000`, once, **on a busy machine** (load 11 to 50):

| Operation | No history | 100,000 runs |
|---|---|---|
| One small run | 0.97 s | 0.87 s |
| A run's status | 5 ms | 2 ms |
| Listing the latest runs | 3 ms | 14 ms |
| A server restarts and catches up | 1.5 s | 2.7 s |
| A site restarts and catches up | 1.8 s | 3.6 s |
| A server with an empty disk fetches all records | | 241 s |

A node checks its whole ledger when it starts, so its restart slows with the history.

## Separate machines

Each node had its own virtual machine with one AMD EPYC core and 4 GiB, set up with `fedmatch cluster deploy`. The client
had 2 cores, or 4 at 1,000 machines. Sites were behind 40 ms round trips and 100 Mbit/s. Traffic passed through user-space
tunnels on each machine's one core, which is slower than a real network, and processor speed varied between machines by up
to a factor of 2. `python -m benchmarks.load` made the bursts and checked each run's outcome and certificates. Every size
below was run; none is extrapolated. Lists are repeated bursts.

### The consortium

14 sites of 1 to 3 million cells, 3 servers and 32 shards. The busiest site's core is the bottleneck. The table is of a
light draw, in which that site has 13 of the 40 runs. A later measurement gave a p95 of 43 to 50 s; plan with that.

| Case | p50 | p95 |
|---|---|---|
| 40 runs at once | 19.4 s, 17.2 s | 37.3 s, 35.0 s |
| The same, with a server and 3 shards cut off after 7 s | 19.3 s | 37.7 s |
| One run between one-core sites; between 4-core sites | 9.1 s; 9.0 s | |
| 12 runs between two one-core sites | 30.3 s | 47.7 s |
| 12 runs between two 4-core sites | 12.5 s | 21.9 s |

One run of 500,000 x 500,000 meta-cells (5 million cells a side) took 45 s. Its largest process was a site
with 1,135 MiB, and the lead shard used 1,056 MiB. Generating and preparing the RNA site on such a machine took 357 s and
3.4 GiB.

### Growth

As many runs at once as there are machines, with the busiest site in 20 runs. Sites held copies of two datasets of 600,000
cells and 60,000 meta-cells. Every spec ran twice, on different sites, and the versions were compared. No burst had a
violation. Throughput is the number of runs divided by the time until the last one ends.

| Machines | Sites | Servers | Shards | p95 | Runs per minute | Per machine |
|---|---|---|---|---|---|---|
| 60 | 24 | 3 | 32 | 35.6 s, 36.4 s | 85, 92 | 1.42, 1.53 |
| 250* | 100 | 12 | 137 | 34.1 s | 332 | 1.33 |
| 1,000 | 400 | 48 | 551 | 45.8 s, 45.8 s | 974, 1,023 | 0.97, 1.02 |
| 1,000*, of which 50 lose power | 400 | 48 | 551 | 58.4 s | 774 | 0.77 |

In the rows marked *, the runs went to random servers, as those of separate clients do; one client spreads its runs
evenly. The power loss came 12 s into the burst and hit a server, 29 shards and 20 sites, the first protein site
among them; they restarted 10 s later.

- Throughput per machine at 1,000 is 68% of that at 60. With random servers, 1,000 machines finish 767 to 900 runs a minute.
- At 60 and 250 machines the bottleneck is the busiest site. At 1,000 it is also the servers: each one exchanges heartbeats
  with all 400 sites and stores the record of every run.

### Faults

The [record check](../docs/guarantees.md) ran on 23 machines, with 14 small sites and 40 runs in flight. Its 14
faults were power losses (one machine, and all machines, of each role), two-way and one-way partitions, and the replacement
of a site's machine by an empty one, which prepared its dataset again and replayed its runs. All 385 runs that were not
cancelled ended in the version of an undisturbed run with the same spec, with no violation.
