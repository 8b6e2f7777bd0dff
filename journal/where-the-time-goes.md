# Where the burst's time goes

The burst takes 2.7 times its lower bound. It waits for the main process of its busiest site, while about 60% of the
machine's CPU capacity is unused. Disks are not the limit here.

## Conditions

```sh
.venv/bin/python -m benchmarks.timeline --directory DIR --min-cells 600000 --max-cells 600000 --seed 212 232
```

Commit 6db4ae3 ran 40 runs at once on 14 sites, one server and 32 shards, each burst the first after a start. All nodes
shared one otherwise idle virtual machine: 32 AMD EPYC vCPUs (family 25), 128 GiB, ext4, Python 3.11.7, loopback links.
Sites had the full 60,000 meta-cells (at least 59,967), but **600,000 cells instead of 1 to 3 million**, to shorten the
preparation. The result phase grows with the cells. Every run passed the burst's checks.

The table is the median of three repeats of seed 232, whose busiest site has 22 runs; the p95 selected the repeat.

## The table

| Whole burst | Seconds | Range of the three repeats |
|---|---|---|
| p50 | 6.11 | 5.98 to 6.34 |
| p95 | 7.53 | 7.39 to 7.85 |
| Last run | **7.71** | 7.55 to 8.01 |
| Lower bound for this code: 92.7 core-s / 32 cores | **2.90** | 2.81 to 2.92 |
| One run alone, the other lower bound | 0.94 | 0.91 to 0.97 |

The bound takes today's CPU time as given. The arithmetic alone is far less: estimates from the operation counts of 0.4.0,
at the peak rates in [the roofline](speed-roofline.md), add up to 0.13 core-s a run, or 0.17 s for the burst. That figure is
not measured, was not counted again for this commit, and omits encoding, encryption and flushes.

| Phase, s | Half done | 90% | All | Mean duration | In the last 4 runs | Alone |
|---|---|---|---|---|---|---|
| Submit | 0.39 | 0.56 | 0.61 | 0.34 | 0.48 | 0.01 |
| Admission | 0.54 | 1.13 | 4.30 | 0.45 | 2.65 | 0.01 |
| Rounds | 4.08 | 6.29 | 7.14 | **2.99** | 3.76 | 0.44 |
| Final solve | 4.77 | 6.76 | 7.58 | 0.66 | 0.45 | 0.36 |
| Result | 5.23 | 6.92 | 7.68 | 0.43 | 0.12 | 0.10 |
| Outcome | 6.11 | 7.03 | 7.71 | 0.37 | 0.05 | 0.03 |

| Until 90% had ended (7.03 s) | Nodes | Core-s | Computing, % | Waiting for a core | Disk | Waiting for others | No run left |
|---|---|---|---|---|---|---|---|
| Busiest site: main process | 1 | 4.4 | **29** | **67** | 0 | 4 | 0 |
| Its workers | 1 | 5.2 | 26 | 13 | 0 | 62 | 0 |
| Other sites: main process | 13 | 10.6 | 8 | 9 | 1 | 66 | 17 |
| Their workers | 13 | 16.4 | 7 | 3 | 0 | 73 | 17 |
| Server | 1 | 2.9 | 34 | 11 | 0 | 55 | 0 |
| Shards | 32 | 46.6 | 10 | 3 | 0 | 87 | 0 |
| Client | 1 | 0.5 | 4 | 1 | 0 | 95 | 0 |

| The last 4 runs: sites (their runs) | Admitted, s | Ended, s |
|---|---|---|
| protein-1 (22), rna-3 (4) | 1.60 | 7.45 |
| protein-1 (22), rna-6 (1) | 4.23 | 7.61 |
| protein-1 (22), rna-1 (19) | 2.71 | 7.64 |
| protein-1 (22), rna-1 (19) | 4.30 | 7.71 |

**The last runs were last because their site had more work.** In all three repeats, each of them used protein-1, and one
or two had waited over 3.5 s for admission. The 18 runs without that site had a median of 3.46 s and ended by 5.41 s. The
tail itself is short, 0.7 s. No fault was injected, and all nodes had the same processor.

With seed 212, where two sites have 17 runs each, the last run ended at 5.64 s (5.39 to 5.69), 1.8 to 1.9 times its bound.
In the two repeats whose full table was kept, the tail was at most 0.12 s and the busiest main process was runnable for
92% and 97% of the time.

## Method, and what is missing

- **Phases.** The client times the submit's reply and the outcome. The other phases end at the later of the two sites:
  admission with its first audited message, the rounds with its last, the final solve with the modification time of the final
  checkpoint, and the result with that of the result file.
- **Shares.** A separate process read the state and the `schedstat` of every thread 87 times. A process counts as runnable if
  any thread is, otherwise as on disk if any is in uninterruptible sleep, and otherwise as waiting. A row of one node thus has
  an error of about 5 points, and a flush is hidden while another thread is runnable.
- **Derived:** the runnable share is split in the ratio of the threads' CPU time to their run queue time. That understates
  computing where many threads queue at once. The busiest main process was runnable for 96% of the time, and its 4.4 core-s
  are 63% of one core.
- **Not measured:** which lock or peer a sleeping thread waits for, and why threads queue on a machine with free cores;
  handovers of the GIL are the likely cause. Sending is part of computing on loopback. Separate machines, slow links and
  more than 40 runs are not covered.
- **Cost of sampling.** The median p95 was 7.53 s with it and 7.41 s without; for seed 212, 5.58 and 5.31 s.

## Against 0.4.0

`benchmarks.burst` ran alternately on both commits, without sampling. Each cell has the three repeats in order.

| Measure | 0.4.0 (4aa17ec) | 6db4ae3 |
|---|---|---|
| p95, seed 212, s | 7.53, 5.00, 5.18 | 5.31, 5.05, 5.86 |
| p95, seed 232, s | 8.18, 6.81, 6.96 | 7.12, 7.41, 7.92 |
| CPU per run, seed 232, core-s | 2.56, 2.27, 2.17 | 2.29, 2.29, 2.45 |
| Time that the vCPUs waited for the host, s | 80, 1, 1 | 1, 1, 5 |

The medians of the p95 rose by 3% and 6%, within the range of 0.4.0. But a busy host widened that range in the first repeat.
Without it, all three values of seed 232 lie above both of 0.4.0, so **a slowdown of about 7% is possible**. Its cause was
not traced. The discarded warm-ups also had a busy host: 7.85 and 9.12 s for 0.4.0, and 5.17 and 9.85 s for 6db4ae3.

## What to speed up

Give the busiest site's main process less to do: the rounds take 7 times as long as alone, and only that process is
always runnable. Its 4.4 core-s alone exceed the bound. The server's single process comes next, with 2.9 core-s. Faster
solves would lower the bound, because the shards have half of the CPU time, but the shards wait for 87% of the burst.
