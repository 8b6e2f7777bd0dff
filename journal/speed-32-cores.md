# The burst and a single run on 32 cores

**Problem.** Workers, the fused pass over the cells and the new solver had been timed only on a busy machine. On an idle
one, a single run still took 1.5 s, and the burst had a p95 of 5.2 to 5.8 s.

**Conditions.** The cluster and the runs of `benchmarks.burst --seed 7`, with a restart for each row. Each series had its
own virtual machine with 32 Zen 3 vCPUs (AVX2), so **only rows of one series are comparable**. The vCPUs waited for their
host for 3% of their CPU time in series A, 0.1% in B and 35% in C. Equal settings differ by up to 10% in p95. A row is
one burst and the median of three single runs. Most rows of A and B ran with timing wrappers. Version 0.2.0 was not timed
here. Every run of a burst succeeded; the matches were not scored.

## The bounds

**The burst is bound by its total CPU time.** It keeps 22 to 31 cores busy, and a second burst is no faster than the first
(5.86 against 5.83 s), despite 2,000 page faults a run instead of 30,000. In series B, 40 runs of 2.8 core-s need 3.5 s on
32 cores, and the p95 is 4.6 s.

| Core-ms a run | Shards | Workers | Site processes | Server | Client |
|---|---|---|---|---|---|
| Series A | 1,860, of which 1,130 in the final round | 1,085 | 321 | 81 | 14 |
| Series B | 1,614 | 903 | 228 | 61 | 10 |

**A single run was bound by work that used one core.**

| Phase, ms | Round 0 | 7 further early solves | Final solve | Result | The rest | Total |
|---|---|---|---|---|---|---|
| Series A | 102 | 368 | 607 | 236 | 283 | 1,596 |
| Series B, one thread in each shard | 76 | 286 | 503 | 157 | 253 | 1,275 |
| Series B | 73 | 209 | 315 | 123 | 223 | 943 |

In series A, the first single runs after a start took 1.76 s, mostly because each early solve took 15 ms longer.

## Changes

| Change | Its own gain |
|---|---|
| A shard divides each scan among up to 8 threads | B: a single run falls from 1.33 to 0.95 s. The burst loses nothing (5.01 and 4.55 s) |
| Those threads, and the threads of a result, use disjoint sets of cores | B, without scan shards: 1.07 to 0.91 s. No effect on the burst |
| The result's scratch arrays are cleared without releasing the GIL, and the largest group starts first | 207 to 132 ms for a result, but across series A and B, so **not established** |
| An exclusive or instead of a mask in the scan kernel | C: 3.68, 3.64 and 3.59 core-s a run fall to 3.60, 3.55 and 3.52; the kernel alone takes 30% less. With AVX-512 it differs by -15% to +20%, on a busy machine |
| Seven fewer system calls for each round at a site | Not measured alone |

The sets of cores came from a test with 8 threads and 32 tasks of 4 ms. It took 21 ms, but 88 ms once each task also
released the GIL 25 times, and 40 ms with four cores reserved for each thread. We infer that the guest's scheduler wakes
a thread on the waker's core rather than on a halted vCPU. Pinning to one core gains the same, but a thread could not
escape from a busy one.

The solver's kernel was tuned with AVX-512, where its mask is free. With AVX2 it became a blend for each product, and the
totals spill from the 16 registers.

## Rejected

| Variant | p95, s | Core-s a run | Single run, s | Site, MiB |
|---|---|---|---|---|
| **A:** the default, 4 workers | 5.58, 5.83 | 3.33, 3.35 | 1.57, 1.70 | 1,141, 1,214 |
| No workers | 12.02 | 3.27 | 1.56 | 428 |
| 8 workers | 6.10 | 3.36 | 1.59 | 1,875 |
| Nodes in one session (`process_group=0`), without autogroup weights | 5.83, 5.40 | 3.32, 3.12 | 1.63, 1.51 | |
| Results at niceness 0 | 5.22 | 3.14 | 1.43 | |
| Huge pages for `malloc` | 5.37 | 3.09 | 1.53 | |
| No scan shards, which a burst does not use | 5.18 | 3.23 | 1.61 | |
| **B:** the default | 4.55 | 2.81 | 0.95 | 1,105 |
| No scan shards, also in the next three rows | 4.73, 4.91 | 2.81, 2.74 | 0.91, 0.91 | |
| 4 threads in a shard, and 32 for a site's steps | 4.81 | 2.76 | 0.95 | |
| One session, and shards at niceness 5 | 4.64 | 2.87 | 0.93 | |
| Without the site's group commit, which the other rows of B had | 4.46 | 2.70 | 0.89 | |
| **C:** the default | 8.50, 8.29, 7.56 | 3.68, 3.64, 3.59 | 1.37, 1.42, 1.38 | 1,082 |
| With the site's group commit | 8.76, 7.11 | 3.71, 3.58 | 1.32, 1.35 | |

- Workers halve the p95. The last rows of A are all a little faster, also the one that cannot affect a burst, so we take
  that for drift of the host.
- The group commit (`experiments/site_group_commit.diff`) also cached the records of unfinished runs.
- Beside local threads, scan shards cost about 60 ms in the final solve. They stay for shards with one core.
- Without any operation between its two additions, the scan kernel is 2.5 times slower. Four totals instead of eight end
  most spills, for a gain that two noisy machines put between 0 and 24%.

## Wrong guesses

- *The busiest site's process bounds the burst.* A round waits 0.15 s there for 7 ms of CPU time, but the cores are busy with
  other runs meanwhile.
- *The first burst pays for cold memory,* and *autogroup weights starve the busiest site.* Neither is measurable.
