# A faster lead shard

Version 0.5.0 replaced the kernel and the early rounds' solver; see [cheaper solves](assignment-int8.md).

**Problem.** The lead took 1.74 of a run's 5.5 core-seconds. The target was 0.35: 15 ms for the link test, 10 ms for an
early round and 0.25 s for the final one. **The lead is now two to four times faster, and the target is missed.**

**Conditions.** One thread of a shared 32-vCPU Zen 5 machine at a load average of 40 to 120. That raised CPU times by up
to 100% and made differences under 20% invisible, so counts of scored targets decided most choices. The inputs are the
summaries of simulated pairs of 700,000 cells and 60,000 meta-cells. Five were used for tuning (two pairs of different
cohorts, `balanced`, `weak`, `imaging`), together with `skew_round2`. Gaps are in thousandths; the tolerance is 1.

## Result

CPU milliseconds on the same summaries, with samples of 4,000 in every early round. Ranges of three alternating runs at a
load of 45 to 66; the first three inputs were not used for tuning. The median totals are 2.1 to 3.8 times lower.

| Input | Link test | Eight early rounds | Final round |
|---|---|---|---|
| Cohorts 3 and 5 | 50-73 to 34-40 | 517-596 to 243-522 | 861-1,044 to 367-419 |
| Cohorts 4 and 6 | 52-72 to 32-39 | 452-584 to 251-354 | 1,002-1,017 to 351-372 |
| `balanced`, biology 2 | 50-78 to 36-51 | 610-676 to 241-398 | 2,054-2,201 to 330-565 |
| `weak` | 49-64 to 34-43 | 520-581 to 215-268 | 1,439-1,661 to 375-494 |
| `imaging` | 76-78 to 51-63 | 552-581 to 246-369 | 1,045-1,329 to 382-569 |
| `skew_round2`, solve only | | | **745-945 to 722-993** |

`skew_round2` gains nothing: estimated scans miss three times as much on it, so it takes about nine pairs of passes
instead of three or four. Final problems from four pairs of the burst's own sites behave like the cohorts.

## Each change

| Change | Its own effect |
|---|---|
| Tolerance of 1e-3 instead of 1e-4 | `balanced` 4.3 to 1.0 s; `imaging` 1.06 to 0.76 s; cohorts 0.86 to 0.79 s |
| Queries in the vector lanes, and targets broadcast by index | 92e9 multiply-adds a second from scattered targets, against 81e9 from packed ones before. No gathering, and no selection among lanes. With the old schedule: cohorts 0.79 to 0.58 s, but `balanced` 1.03 to 1.38 s, because a rescan of 50 scattered rows costs 1 ms |
| Passes of a few bidding rounds, with one rescan each | 4 rescans instead of 119-329; 30 ms instead of 119-329. The gap rises to 1.4-2.4 |
| Centred prices | The matched rows' part of the gap falls from 0.92 to 0.61 and 0.52 with one and two sweeps of 6 ms |
| Greedy pairs between the remaining bidders | The gap falls by 0.05-0.5, most on `balanced`, for 3 ms |
| A converged coarse level, and first prices 0.004 lower (now 0.003) | The unmatched bidders' part falls from 0.45-1.54 to 0.34-0.99, and then to 0.20-0.88 |
| Further passes against the same duals | A first gap above 1 no longer costs a second certificate scan |
| Offers only for discounts above 0.004 | 30 to 16 ms |
| Zero prices and deeper lists for low weights | An early solve falls from 56 to 36 ms; it needs no coarse level and no scan of the columns |
| Noise in the ranking of candidates | Four random cases with nearly identical vectors fall from 3.8-5.0 s to 0.1-1.3 s (old solver: 0.1-0.6 s) |
| An int32 dot product in the index | Both indexes fall from about 35 to 22 ms |
| A first bound with one dot product for each block, instead of scoring the batch's centroid against all targets | Candidate scans and the certificate take 10-25% less, although 10% more targets are scored |
| The kernel's output by rows instead of slices, so that LLVM can hoist its alias checks | The kernel is 12% faster |
| 500 and 256 rows for the thresholds, instead of 1,000 | 43 to about 20 ms in the early rounds, and 13 to 3 ms in the final one |
| Jitter from random bytes, in one kernel | About 3 ms a round |
| Link test: fixed-point sums, integer maxima, no allocation for each row | 47-61 to 32-43 ms. Its statistics change by at most 2e-6 |

## Rejected

| Design | Result |
|---|---|
| **One sparse graph:** the columns' lists are the transposed lists of the rows (`experiments/assignment_transposed_lists.py`) | Without rescans the gap is 158. With rescans of the active columns it is 1.2-1.8 against 0.5-0.9, and those cost half of what was saved |
| **The old schedule with one rescan a pass** | 0.8-3.6 s. It took the slow tail for a stall and raised epsilon |
| Centring on the rows' lists alone | Gap 1.5-1.9 against 0.7-1.05 |
| Epsilon of 0.0024, or larger minimum bids, to end the tail | The tail is no shorter, and the gap doubles or grows by a third |
| A lower threshold at the coarse level, whose pairs are more distant | Gap 2.4-3.0 against 1.4-2.4 |
| Radius scale 4/16 or 5/16 | 6-12% fewer targets, but more passes, and `skew_round2` needs a repair |
| The batch's mean distance in estimates, instead of each query's | 3% fewer targets, and more passes |
| Coarse stride 4 or 12 | 75 ms more for a gap of 0.1 less; a gap of up to 0.4 more |
| A float32 kernel with broadcasts | 58e9 multiply-adds a second |
| int16 pairs from scalar broadcasts | 2-19e9: LLVM forms `vpmaddwd` only from two loads, so a tile repeats each word in memory |
| One buffer for all operands, to avoid alias checks | Not vectorised |
| A tile of 16 lanes | 31e9 against 92e9, because the loop that fills it was no longer vectorised |
| **A kernel without the mask.** With the factor `lane * stride == lane` and `stride` in an index, LLVM folds the factor after vectorising | Pure `vpdpwssd`, and 52e9 against 40e9 with AVX2. But a direct caller reassociates it again (29e9), and through a function pointer a whole solve is 10% slower with AVX2 and 43% with AVX-512 |

Evaluated only in numpy: selecting the 1,500 targets with the best centroid score plus a term for their distance misses
as little as the 2,000 that the bound selects, but needs a
second selection path with a size that depends on the data.

## Accuracy

Differences in thousandths with standard errors, with equal seeds and only the lead's code exchanged. Any change of an
early assignment changes the later rounds, so the errors are as large as the budget of 1. No loss is measurable.

| Inputs | Runs | Protein to RNA | RNA to protein |
|---|---|---|---|
| Real datasets | 100 | +0.8 ± 0.9 | +0.6 ± 1.4 |
| Eight full-size pairs | 32 | -0.4 ± 1.7 | +2.4 ± 1.5 |
| `weak`, 20,000 cells | 210 | -0.9 ± 1.0 | +2.4 ± 1.5 |

All 40 runs with shuffled links failed, with the same p-values as before.

1,500 random problems of up to 600 rows agreed with scipy within the gap and passed a dense check of the duals; 5% needed a
repair, and 0.5% the exact passes. 300 of up to 15,000 rows took 16 s together, against 21 s. One rose from 0.23 to 1.05 s.
The looser gap is real: the objective was up to 7.7e-4 a row below scipy's, against 3.6e-5 before.

## Roofline

A final solve scores about 5 million targets against 128 lanes: 1e10 multiply-adds, or 0.06 s at the int16 peak and 0.11 s
at the kernel's rate. The certificate alone needs 6% of all pairs. The solve took 0.32 s in the quietest measurement, five
times that bound:

| Indexes | Coarse levels | Two candidate scans | Bids and offers | Rescans | Refinement | Certificate |
|---|---|---|---|---|---|---|
| 19 ms | 41 | 103 | 46 | 14 | 13 | 72 |

Compiled for AVX2, where the mask is an instruction of its own, a solve takes 1.6 times as long.

Four shards take `skew_round2` from 0.73 to 0.56 s. At 22,000 rows they save about as much as the transfers cost.

In an early round the scans take half of the time, on 80 padded
dimensions. Fewer dimensions would help most there, but they change the method and were not tried.

## The kernel for AVX2

This came after everything above, when [the burst](speed-32-cores.md) had become bound by CPU time on Zen 3. In a sampled
profile of the AVX2 build, the products took 41% of the lead's time and filling the tiles 9%. The assembly had an exclusive
or for each product, spilled totals, masked loads, and ten alias checks for each slab.

**Conditions.** The same Zen 5 machine at a load of 12 to 65. "AVX2" is code compiled for `znver3` and run there; **no
Zen 3 machine was timed.** The inputs are the summaries of two runs with 60,000 meta-cells. Two processes solved each round
in random order on one vCPU, 30 times. Every assignment and report was identical, byte for byte.

| CPU time, after over before: median (quartiles) | Eight early rounds | Final round | The lead |
|---|---|---|---|
| AVX2 | 0.89 (0.86-0.91) | 0.85 (0.82-0.93) | **0.86** (0.83-0.92) |
| AVX-512 | 0.96 (0.93-0.97) | 0.91 (0.85-0.99) | **0.92** (0.90-0.97) |

The steps were chosen by the time of a dense scan of one block at 16 dimensions, relative to the old kernel. A shape is
rows by vectors of totals.

| Kernel | AVX2 | AVX-512 |
|---|---|---|
| A `freeze` instead of the exclusive or. LLVM derives it from `0 if factor == 0 else product * factor`; it stops reassociation, also in callers, and is no instruction | 0.93 | 0.97 |
| Also 2 x 2 instead of 2 x 4, without spills, and a separate first slab, without masked loads | 0.86-0.90 | 0.98-1.00 |
| **Also flat arrays with unsigned indices** | **0.76-0.80** | **0.81-0.84** |
| The last with a constant count of halves. We did not find out why it is slower | 0.96 | 1.01 |
| The last with `_multiply_rows` force-inlined | 0.83-0.85 | 0.96-0.98 |
| The last with a tile of 16 lanes. With AVX-512, LLVM then emits `vpmulld` | 0.80 | 2.00 |
| The second with 1 x 4, 4 x 1 or 2 x 4 | 0.93, 1.01, 0.97 | 1.02, 1.10, 0.98 |
| Tiles of 8 lanes, in several shapes | 0.85 or more | 1.5 or more |

Three changes against cache misses (`experiments/assignment_cache_misses.diff`) together saved only 1-2% of the lead's time,
and were rejected: filling the buckets in the order of the targets and without a masked store, filling a tile one slab at a
time, and reading the candidates of 32 bidders ahead. They may gain more with Zen 3's smaller caches. A tile of 16 lanes
for AVX2 alone saved about 2%, which does not pay for detecting the CPU.

## Wrong guesses

- *A looser gap lets a large epsilon end the auction.* What remains is a shift of whole clusters' prices, and large bids
  only overshoot. Leaving the tail out, and improving the duals and the matching separately, is what worked.
- *Coarse prices are too low, because coarse pairs are more distant.* Lowering them helped, and raising them did harm.
- *A matrix product with two rows and eight terms a pass speeds up the link test.* It took 6.3 instead of 5.9 microseconds.
