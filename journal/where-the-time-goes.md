# Where the burst's time goes

The burst takes 1.6 times its lower bound, which is now 1.5 s. Before this release's speed work it took 2.7 times a bound of 2.9 s.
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

This comparison is from 11d635a7, before the changes above.

```sh
.venv/bin/python -m benchmarks.burst --directory DIR --seed 701 720
.venv/bin/python -m benchmarks.burst --directory DIR --seed 701 --wide-area --runs 1
.venv/bin/python -m benchmarks.burst --directory DIR --seed 720 --flush-delay 0.1
.venv/bin/python -m benchmarks.atlas --directory DIR
```

| Target | Measured, median | Verdict |
|---|---|---|
| A p95 of a third of 0.4.0's | 0.56 of it with seed 701, 0.46 with seed 720 | Missed |
| 1.3 core-s a run | 1.93 | Missed |
| A run over 40 ms and 100 Mbit/s in 1.4 s | 1.77 s | Missed |
| With flushes of 100 ms, a p95 of at most 1.5 times the usual | 1.17 (1.04, 1.17 and 1.27 by repeat) | Met |
| An atlas of 14 sites in 15 s | 15.2 s, once | Missed |

The commits alternated three times, without sampling or a warm-up, and each prepared its own sites. Each cell has the three
repeats in order. None was discarded.

| Measure | 0.4.0 (4aa17ec) | 11d635a7 |
|---|---|---|
| **Seed 701:** p50, s | 4.61, 5.46, 5.66 | 3.07, 3.24, 2.87 |
| p95, s | 5.13, 6.19, 6.27 | 3.49, 3.71, 3.20 |
| One run alone, s | 0.96, 1.15, 1.14 | 0.72, 0.76, 0.69 |
| Core-s a run | 2.66, 2.94, 2.91 | 1.89, 2.07, 1.75 |
| Of those: sites; shards | 1.35, 1.49, 1.51; 1.24, 1.36, 1.31 | 1.23, 1.35, 1.14; 0.58, 0.64, 0.55 |
| Server | 0.07, 0.09, 0.09 | 0.07, 0.08, 0.06 |
| Largest site; server, MiB | 1,016, 1,015, 1,030; 189, 186, 194 | 1,038, 1,043, 1,046; 251, 249, 254 |
| Accuracy in every repeat: mean; worst run | 0.906; 0.864 | 0.909; 0.888 |
| **Seed 720:** p50, s | 5.71, 6.41, 6.46 | 3.44, 3.06, 2.66 |
| p95, s | 7.05, 8.16, 8.09 | 4.17, 3.72, 3.24 |
| One run alone, s | 0.97, 1.17, 1.08 | 0.90, 0.80, 0.70 |
| Core-s a run | 2.51, 2.82, 2.71 | 2.11, 1.96, 1.77 |
| Of those: sites; shards | 1.26, 1.41, 1.36; 1.18, 1.33, 1.26 | 1.35, 1.29, 1.15; 0.67, 0.60, 0.55 |
| Server | 0.07, 0.08, 0.08 | 0.09, 0.08, 0.07 |
| Largest site; server, MiB | 1,024, 1,016, 1,026; 182, 179, 172 | 1,049, 1,053, 1,058; 217, 219, 215 |
| Accuracy in every repeat: mean; worst run | 0.906; 0.872 | 0.906; 0.872 |
| A site's restart afterwards, s | 3.27, 3.30, 3.16 | 4.82, 4.22, 3.93 |
| **Flushes of 100 ms, seed 720:** p50, s | | 3.69, 3.68, 3.44 |
| p95, s | | 4.35, 4.37, 4.10 |
| Core-s a run | | 2.03, 1.94, 1.83 |
| **40 ms and 100 Mbit/s:** the first run after a start, s | 2.25, 2.32, 2.17 | 1.94, 1.74, 1.75 |
| The median of the next three, s | 2.15, 2.29, 2.09 | 1.90, 1.77, 1.66 |
| **Time that the vCPUs waited for the host**, s | 1, 9, 3 | 36, 4, 3 |

The CPU time fell at the shards, by half. The sites' ranges overlap. **Three figures are clearly worse than with 0.4.0**, and their causes
were not traced: a site's restart, the server's memory, and the prepared cluster's size on disk, which is 22 GiB instead of 12.

The atlas ran once, last. Its 49 runs were matched after 5.7 s, and the labels and axes took the other 9.5 s. Each run cost 5.29 core-s
at the sites, 0.61 at the shards and 0.15 at the server. Before the speed work, one atlas on another such machine took 12.9 s, so **a slowdown is
possible**. The repeat with a site, the server and the client killed after 28 matched runs took only 11.0 s, with equal exports.
Why it was faster was not traced; warm caches are the likely cause.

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
