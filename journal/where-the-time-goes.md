# Where the burst's time goes

[The release's final comparison](speed-version-5.md) came after this entry. Here, on draws that took no part in tuning, the burst's p95 is 2.4 s, which is [0.29 to 0.42 of 0.4.0's](#against-040).
The profiled burst takes 1.6 times its lower bound of 1.5 s. Before this release's speed work it took 2.7 times a bound of 2.9 s.
**The total CPU time binds, and after it the last runs' final solve.** The single server [no longer does](burst-server.md).

## Conditions

Commit 2e977bcf ran 40 runs at once on 14 sites of 1 to 3 million cells and 60,000 meta-cells, one server and 32 shards. The
burst was the first after a start. All nodes shared one otherwise idle virtual machine: 32 AMD EPYC vCPUs (Zen 3, AVX2), 128 GiB,
ext4, Python 3.11.7, loopback links. The busiest site has 22 runs with seed 232, **which took part in tuning**. Every run passed the burst's checks.
The commit had a few inactive switches for experiments.

## The table

```sh
.venv/bin/python -m benchmarks.timeline --directory DIR --seed 232
```

This was measured once. Six further bursts without sampling had a p95 of 2.22 to 2.38 s. The last column is from seed 720, which also has 22 runs
at its busiest site.

| Whole burst, s | 2e977bcf | 11d635a7 |
|---|---|---|
| p50; p95 | 1.99; 2.28 | 3.42; 4.06 |
| Last run | **2.44** | 4.27 |
| Lower bound for this code: 48.9 core-s (82.1 before) / 32 cores | **1.53** | 2.57 |
| One run alone, the other lower bound | 0.56 | 0.93 |

The bound takes today's CPU time as given. The arithmetic alone is far less: estimates from the operation counts of 0.4.0,
at the peak rates in [the roofline](speed-roofline.md), add up to 0.13 core-s a run, or 0.17 s for the burst. That figure is
not measured, was not counted again for this commit, and omits encoding, encryption and flushes.

| Phase, s | Half done | 90% | All | Mean duration | In the last 4 runs | Alone |
|---|---|---|---|---|---|---|
| Submit | 0.26 | 0.39 | 0.41 | 0.22 | 0.31 | 0.01 |
| Admission | 0.27 | 0.41 | 0.49 | 0.02 | 0.04 | 0.00 |
| Rounds | 1.06 | 1.46 | 1.58 | **0.76** | 1.02 | 0.25 |
| Final solve and result | 1.94 | 2.29 | 2.43 | **0.84** | 0.91 | 0.28 |
| Outcome | 2.00 | 2.32 | 2.44 | 0.07 | 0.02 | 0.02 |

| Until 90% had ended (2.32 s) | Nodes | Core-s | Computing, % | Waiting for a core | Disk | Waiting for others | No run left |
|---|---|---|---|---|---|---|---|
| Busiest site: main process | 1 | 1.4 | 34 | 44 | 4 | 17 | 0 |
| Its workers | 1 | 5.1 | 53 | 36 | 0 | 11 | 0 |
| Other sites: main process | 13 | 4.8 | 10 | 12 | 1 | 67 | 10 |
| Their workers | 13 | 13.4 | 18 | 16 | 0 | 57 | 9 |
| Server, without the 1.0 core-s of its process for TLS | 1 | 1.4 | 50 | 26 | 0 | 24 | 0 |
| Shards | 32 | **21.0** | 26 | 4 | 0 | 70 | 0 |
| Client | 1 | 0.4 | 8 | 5 | 0 | 87 | 0 |

The last four runs all used the busiest site, and were admitted after 0.40 to 0.49 s. The 18 runs without that site had a median of
1.70 s and ended by 2.19 s.

## What binds now

In another such burst, the busy cores in each 0.2 s were 7, 17, 21, 23, 26, 29, 30, 30, 28, 25, 16, 8 and 2.

- **Total CPU time** explains 1.5 of the 2.4 s. The shards have 43% of it, the sites' workers 38%, their main processes 13% and the server 5%.
- **The start.** The 40 submits take 0.4 s, and until then most cores have no work. Each has a TLS handshake of 5 ms.
- **The end.** A final solve takes 0.42 s in the burst against about 0.15 s alone, when it has several threads, and the result 0.36 s. The cores empty
  while the last runs do both, one after the other.
- **The busiest site's main process** is runnable for 78% of the time. Its event loop waits for the GIL for a third of the first and of the last 0.6 s, while
  threads check new runs and store results.

No order of the runs, priority or scheduling group [changed the p95](burst-server.md#scheduling-no-gain).

## One run over 40 ms and 100 Mbit/s

Three runs took 1.37 s each. The last one spent, in ms:

| Opening | Round 0 | Rounds 1 to 7: sites; solves and commits | Final solve | Final assignment | Result | Outcome |
|---|---|---|---|---|---|---|
| 56 | 163 | 532; 110 | 153 | 118 | 79 | 148 |

Its 16 round trips are 0.64 s of that.

## Against 0.4.0

Commit ea35e1fb and 0.4.0 alternated three times on one otherwise idle machine of 32 AMD EPYC vCPUs, without sampling or a warm-up.
Each prepared its own sites. Seeds 717 and 748 took no part in tuning, and their busiest sites have 17 and 22 runs.
The later commit c2dc06cc awaits two more of the server's flushes in each outcome, and was not measured.

```sh
.venv/bin/python -m benchmarks.burst --directory DIR --seed 717 748
.venv/bin/python -m benchmarks.burst --directory DIR --seed 748 --flush-delay 0.1
.venv/bin/python -m benchmarks.burst --directory DIR --seed 717 --wide-area --runs 1
.venv/bin/python -m benchmarks.atlas --directory DIR
```

| Target | Measured, median | Verdict |
|---|---|---|
| A p95 of a third of 0.4.0's | 0.42 of it with seed 717, 0.29 with seed 748 | Missed with 17 runs, met with 22 |
| 1.3 core-s a run | 1.32; three of the six bursts met it | Narrowly missed |
| A run over 40 ms and 100 Mbit/s in 1.4 s | 1.45 s; one of the three repeats met it | Narrowly missed |
| With flushes of 100 ms, a p95 of at most 1.5 times the usual | 1.43 (1.44, 1.43 and 1.33 by repeat) | Met |
| A loss of mean accuracy of at most 0.002 | 0.001, from means rounded to three digits | Met |
| An atlas of 14 sites in 15 s | 4.9 and 5.2 s | Met |

Each cell has the three repeats in order. None was discarded, and no check failed.

| Measure | 0.4.0 (4aa17ec) | ea35e1fb |
|---|---|---|
| **Seed 717:** p50, s | 3.92, 3.53, 4.13 | 1.97, 2.26, 2.17 |
| p95, s | 5.53, 5.37, 6.26 | 2.15, 2.49, 2.35 |
| One run alone, s | 1.19, 0.98, 1.12 | 0.57, 0.73, 0.65 |
| Core-s a run | 2.80, 2.60, 2.85 | 1.30, 1.47, 1.38 |
| Of those: sites; shards | 1.41, 1.30, 1.45; 1.31, 1.22, 1.32 | 0.67, 0.77, 0.71; 0.56, 0.62, 0.60 |
| Server | 0.08, 0.07, 0.09 | 0.06, 0.07, 0.07 |
| Largest site; server, MiB | 1,029, 1,023, 1,026; 198, 191, 196 | 1,012, 1,009, 1,017; 230, 231, 237 |
| Accuracy in every repeat: mean; worst run | 0.908; 0.882 | 0.907; 0.902 |
| **Seed 748:** p50, s | 6.81, 5.78, 6.46 | 1.96, 2.13, 2.08 |
| p95, s | 8.53, 7.37, 8.33 | 2.31, 2.48, 2.42 |
| One run alone, s | 1.21, 1.02, 1.17 | 0.61, 0.57, 0.61 |
| Core-s a run | 2.86, 2.59, 2.74 | 1.28, 1.34, 1.30 |
| Of those: sites; shards | 1.45, 1.30, 1.38; 1.33, 1.21, 1.28 | 0.66, 0.70, 0.67; 0.56, 0.57, 0.57 |
| Server | 0.09, 0.08, 0.08 | 0.06, 0.07, 0.06 |
| Largest site; server, MiB | 1,050, 1,047, 1,055; 177, 178, 179 | 1,045, 1,023, 1,031; 222, 214, 218 |
| Accuracy in every repeat: mean; worst run | 0.908; 0.882 | 0.907; 0.892 |
| A site's restart afterwards, s | 3.39, 3.40, 3.45 | 2.98, 3.44, 3.55 |
| **Flushes of 100 ms, seed 748:** p50, s | | 2.99, 3.15, 2.87 |
| p95, s | | 3.33, 3.54, 3.22 |
| One run alone, s | | 2.10, 2.15, 2.15 |
| Core-s a run | | 1.31, 1.42, 1.34 |
| Largest site, MiB | | 1,069, 1,074, 1,091 |
| A site's restart afterwards, s | | 9.06, 10.97, 9.28 |
| **40 ms and 100 Mbit/s:** the first run after a start, s | 2.21, 2.16, 2.15 | 1.43, 1.42, 1.55 |
| The median of the next three, s | 2.22, 2.08, 2.15 | 1.37, 1.45, 1.50 |
| A site's restart afterwards, s | 3.60, 3.32, 3.40 | 3.54, 3.95, 4.27 |
| **Time that the vCPUs waited for the host**, s | 12, 1, 4 | 3, 8, 7 |

The CPU time fell by half at the sites, and by 56% at the shards. **Two figures are clearly worse than with 0.4.0**: the server's memory,
and the prepared cluster's size on disk, which is 21 GiB instead of 12. A site's restart behind the slow link may be slower too.
Slow flushes cost a single run more than the burst: it takes 3.5 times as long.

The atlas ran after the bursts of the first and of the last repeat, on a restarted cluster without cached labels. Its 49 runs were matched after
3.2 and 3.6 s, and labelled after 4.4 and 4.7 s. Each run cost 1.53 and 1.65 core-s at the sites, 0.56 and 0.59 at the shards, and 0.08 at the server.
One further atlas, with a site, the server and the client killed after 20 matched runs, took 10.1 s. All three had equal exports.
These times exclude loading and hashing the 14 sites' exports, which took 15.5 to 16.8 s in parallel.

## Workers and threads

Commit 159470f ran two bursts of seed 232 for each setting, at full size on the same kind of machine.

| Workers x threads for results, at each site | p95, s | The sites' core-s a run | One run alone, s |
|---|---|---|---|
| 4 x 8 | 4.50, 4.47 | 1.45, 1.47 | 0.85, 0.84 |
| 8 x 1 | 4.11, 4.04 | 1.30, 1.27 | 1.19, 0.91 |
| **4 x 2 (chosen)** | 4.14, 4.23 | 1.29, 1.29 | 0.90, 0.84 |
| 8 x 2 | 4.31, 4.04 | 1.42, 1.38 | 1.00, 0.86 |

## Before the speed work

Commit 6db4ae3 had sites of **600,000 cells**, so its results were cheaper than those above. These figures are from the median of three
repeats of seed 232, whose busiest site has 22 runs.

| Measure | 6db4ae3 |
|---|---|
| p50; p95; last run, s | 6.11; 7.53 (7.39 to 7.85); 7.71 |
| Lower bound, 92.7 core-s / 32 cores; one run alone, s | 2.90; 0.94 |
| Mean s of submit; admission; rounds; final solve; result; outcome | 0.34; 0.45; **2.99**; 0.66; 0.43; 0.37 |
| Core-s until 90% had ended: the busiest main process; the other 13; workers; server; shards | 4.4; 10.6; 21.6; 2.9; 46.6 |
| The busiest main process: computing; waiting for a core | 29%; **67%** |
| The last 4 runs, all at the busiest site: admitted; ended, s | 1.60 to 4.30; 7.45 to 7.71 |
| p95 without sampling, seed 212; seed 232, s | 5.31, 5.05, 5.86; 7.12, 7.41, 7.92 |
| The same for 0.4.0, whose first repeat had a busy host | 7.53, 5.00, 5.18; 8.18, 6.81, 6.96 |

That burst waited for the main process of its busiest site, while 60% of the CPU capacity was unused. This led to [the site's log](site-log.md).

## Method, and what is missing

- **Phases.** The client times the submit's reply and the outcome. The other phases end at the later of the two sites:
  admission with its first audited message, the rounds with its last, and the result with the modification time of its file.
- **Shares.** A separate process read the state and the `schedstat` of every thread 49 times. A process counts as runnable if
  any thread is, otherwise as on disk if any is in uninterruptible sleep, and otherwise as waiting. A row of one node thus has
  an error of about 7 points, and a flush is hidden while another thread is runnable.
- **Derived:** the runnable share is split in the ratio of the threads' CPU time to their run queue time. That understates
  computing where many threads queue at once.
- **Not measured:** which lock or peer a sleeping thread waits for.
  Sending is part of computing on loopback. Separate machines and more than 40 runs are not covered.
- **Cost of sampling.** The p95 with it lies within the range of the bursts without.
