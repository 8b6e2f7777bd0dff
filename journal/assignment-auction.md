# The auction, its certificate and its scan pool

Version 0.3.0 replaced parts of this design; see [a faster lead shard](assignment-speed.md).

**Problem.** A run solves about twelve 8,000 x 8,000 assignments and one of 60,000 x 60,000, within 8 core-seconds for
everything. The first solver here (dense rescans, one forward and one reverse pass per phase) took 0.3-0.9 s at 8,000.
Conditions are in `assignment-kernel.md`; the load average was 20-40 on 32 vCPUs for the figures below.

## Design

Candidate lists, alternating passes with a refresh budget, coarse-level prices and an early end of the slow tail follow
an earlier prototype. All of that is heuristic, and only the certificate is trusted: it is computed from the vectors
and the duals alone. It completes the duals of the *smaller* side, so a slack of epsilon a row meets the tolerance for
any shape. The last fallback is two complete passes with valid bounds, which proves termination.

CPU milliseconds, best and worst of three alternating runs, with one feature changed at a time:

| Input | All features | No coarse level | Stride 8 at every level | Tail not ended early |
|---|---|---|---|---|
| skew_round2 | 766-1,317 | 1,223-1,848 | 924-1,095 | 776-887 |
| skew_round2, 8,000 | 44-70 | 56-80 | 42-61 | 44-64 |
| Equal cluster sizes, 8,000 | 122-166 | 247-268 | 142-148 | 135-205 |
| Full matching, 8,000 | 398-555 | 1,692-2,431 | 402-581 | 417-675 |
| 3,000 identical rows of 8,000 | 45-49 | 153-159 | 52-54 | 46-48 |
| 8,000 rows twice x 8,000 | 104-106 | 86-91 | 111-116 | 104-144 |

Stride 4 up to 20,000 rows and the early end gain little time on these inputs. Stride 4 was kept because it cut the
rescanned rows on hard inputs (22,218 to 13,199 with equal cluster sizes; 10,174 to 3,724 with identical rows).

About 40% of the time in bids is cache misses on the lists. Copying 16 lists ahead, so that the misses overlap, took the
bids of `skew_round2` from 52 to 43 ms. That is 1% of a solve, and was removed.

## The pool

Tasks get groups in turn, because adjacent groups cost about the same; the slowest of 8 tasks takes 1.1-1.3 times the mean.
Replies first held only targets (3.7 MB per solve), but recomputing their weights cost the lead 43 ms, so they now hold
the weights too. The lead builds both indexes at once.

`skew_round2` on shard processes over loopback TLS, connection set-up included, five round trips:

| Shards | 1 | 4 | 8 |
|---|---|---|---|
| Wall seconds | 0.68-1.20 | 0.50-0.59 | 0.43-0.58 |

**The target of 0.3 s on 8 shards was missed** under this load, and no idle machine was measured. Without a network,
the lead's own work took 0.19-0.26 core-seconds (indexes, coarse level, bids, small rescans) and the slowest tasks
0.09-0.14 s together. The lead also sends 38 MB (27 MB of it the problem, once to each of seven workers) and receives 9 MB.

## Results

| Input | CPU seconds | scipy's dense solver |
|---|---|---|
| Shared inputs of 500-1,000 rows | 0.003-0.005 | |
| skew_round2 samples: 1,000 / 2,000 / 4,000 / 8,000 | 0.005 / 0.013 / 0.028 / 0.055 | 0.17 / 0.88 / 2.1 / 6.1 |
| skew_round0 samples: 1,000 / 2,000 / 4,000 / 8,000 | 0.020 / 0.019 / 0.083 / 0.27 | 0.15 / 1.1 / 11.8 / 63 |
| bal_round4 / skew_round2 | 0.61-0.98 / 0.65-1.20 | |
| bal_round0 / skew_round0 (30 dimensions, nearly full) | 3.7-4.7 / 3.2-5.4 | |
| Synthetic, 16 dimensions: 6,000 / 20,000 / 60,000 / 200,000 | 0.04 / 0.19 / 1.1 / 4.8 | |
| Synthetic 500,000 | 41, with a peak of 690 MiB | |

Against scipy the true loss was at most 1.8e-5 a row. With 8 tasks per scan, 500,000 takes 24 round trips and 743 MiB,
with 7.4 s on the lead and 5.5 s in the slowest tasks. The prototype in LLVM IR took 0.42 s for `skew_round2` and 1.6 s
for `skew_round0` on this machine, at a load average of about 12.

## Fuzzing

6,000 random cases of up to 1,500 rows (3,000 of them on the final code) passed a dense check of the duals and agreed
with scipy; 600 of up to 20,000 rows passed the dense check. 4-7% needed a repair and about 0.2% the exact fallback.

The slowest took 37 s: a forced full matching of 13,843 x 17,383 in which 5,938 rows are identical. Another with 8,145
identical rows took 15 s. Identical bidders presumably outbid each other by epsilon for the same few targets. Bidding
for a class of identical rows at once addresses that; see [ties](assignment-ties.md).
