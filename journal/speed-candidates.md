# Fewer products for each cell

**Problem.** The sites' workers took 1.0 of a run's 1.93 core-s in the burst, although a result had been measured at 230 ms
and the rounds at 60. The gap was the instruction set: those figures were from a core with AVX-512, and the burst's machine
has AVX2. Compiled for it, a result took 305 ms, of which the cells' choice had 179 and the candidates 56. The choice was at
three quarters of the core's peak, so only fewer operations could help.

**Conditions.** One thread on a loaded Zen 4 core, with `NUMBA_CPU_NAME=znver3 NUMBA_CPU_FEATURES=`. The sites are the burst's
first two, of 2.8 and 1.8 million cells. A time is their mean, and each is the best of six repeats.

## Design

This first version had groups of up to 8. [Later changes](#later-changes) follow below.

| | Before | After |
|---|---|---|
| Products for each cell | 1,152 for its scores, and 768 for 32 candidates | 576 for 11 candidates and its length |
| Votes, exemplars and the graph search | For each of 60,000 meta-cells | For each of 11,000 groups |
| Pairs considered | 24 on the graph and 8 exemplars | 40 and 8, of which the 11 best remain |
| The cells' choice, ms | 179 | 58 |
| Embedding, votes and candidates, ms | 56 | 25 |
| **The whole result, three alternating repeats, ms** | 303, 329, 295 | 151, 147, 155 |

- **The loadings are folded into the candidates.** [An earlier estimate](speed-cells.md#rejected) rejected that, because 32
  candidates cost more than the embedding, and the cell's length needs the embedding anyway. Neither holds with 11
  candidates and an estimated length.
- **The choice uses the length of a typical cell** of the meta-cell, which only weighs the bias against the similarity.
- **`match_score` uses an estimate of the cell's own length:** the meta-cell's, a twelfth row for the cross term with the
  group's direction, and the residual's length times a gain that is measured on 1,024 cells.
- **Groups** are up to 8 consecutive meta-cells with equal population and lineages. At full size, consecutive ones have a
  cosine of 0.94 and 0.97, as a meta-cell has with its neighbours on the graph, and a group has 5.4 on average.

## Options

These are from a float prototype on the same final checkpoints. Accuracy alone cannot judge them: **one choice for a whole
meta-cell is as accurate as the cells' own**, because the labels are coarser than the differences within a meta-cell. So the
table also has the utility that the cells reach, by the exact formula of before, and the distinct pairs in a meta-cell.
Differences are in thousandths, protein / RNA.

| Variant | Accuracy: real | Burst | Utility: burst | Distinct pairs |
|---|---|---|---|---|
| Before | | | | 7.8 / 3.8 |
| One candidate (not an option) | -0.7 / -1.2 | -0.5 / +1.8 | -9.6 / -4.3 | 1 / 1 |
| Groups of 8 with 32 candidates | | -0.1 / +0.7 | -0.6 / -0.3 | 7.6 / 3.8 |
| The best 15 of 32 | +0.4 / 0.0 | 0.0 / +0.7 | -0.7 / -0.3 | 7.3 / 3.8 |
| The best 11 | +0.2 / -0.1 | +0.1 / +0.7 | -0.9 / -0.3 | 6.7 / 3.7 |
| The best 7 | +0.1 / -0.2 | +0.3 / +1.0 | -1.5 / -0.3 | 5.4 / 3.6 |
| 11, in groups of 4 | | +0.1 / +0.4 | -0.5 / -0.1 | 6.9 / 3.8 |
| **11 of 48** | +0.3 / +0.2 | +0.2 / +0.1 | +0.6 / +1.3 | 7.1 / 4.1 |
| 11 of 64 | +0.2 / +0.8 | +0.2 / +0.4 | +1.5 / +2.6 | 7.3 / 4.3 |

The rows with fewer candidates rank them by their gap divided by its noise. The plain gap, which the product uses, is as good.
Ranking by the group's mean utility loses a third more.

| The cell's length for `match_score` | Result |
|---|---|
| Without the cross term | The AUROC falls by 0.04 to 0.06 on simulations |
| The residual's length from its step alone; from the dataset's mean | It falls by up to 0.014; 0.023 more |
| The gain from the loadings alone, as if the residual's components were uncorrelated | The mean score of real protein cells falls by 0.024 |
| A gain for each chunk of cells | As good, but the result depends on the chunks |

## Accuracy

The product against 81004860 on the same final checkpoints, in thousandths, protein / RNA. Standard errors of the accuracy
are at most 0.4.

| Inputs | Runs | Accuracy | Macro recall | Calibration error | AUROC | Pairs that any cell chose, % |
|---|---|---|---|---|---|---|
| Ten real datasets | 60 | 0.0 / 0.0 | -0.3 / -1.0 | +1.1 / +0.3 | -2 / +1 | 56 to 56 / 39 to 39 |
| Four simulations of 20,000 cells | 16 | +0.3 / 0.0 | -1.0 / -0.5 | -0.2 / 0.0 | 0 / 0 | 39 to 37 / 15 to 15 |
| The burst's first two sites | 8 | +0.9 / +0.6 | +0.6 / +1.6 | +2.0 / +0.3 | -1 / -6 | 49 to 31 / 17 to 15 |
| `weak`, a million cells | 20 | +5.5 / +3.7 | +6.7 / +4.8 | +0.6 / -1.3 | -10 / -5 | 44 to 29 / 12 to 11 |

At full size, the score ranks the errors slightly worse, and fewer pairs are chosen at all, since a group shares its candidates.
No real dataset is large enough to have groups. With groups of 8 forced on them, which are far coarser than any in the product,
they lose 0.6 / 0.7, and `teaseq` 2.5 / 6.7. The correlations of `benchmarks.imputation` (four seeds) change by at most 0.0005.

## Later changes

Gains are in ms for each side, from profiles in which an unchanged loop served as the reference; the load moves any single
time by 10%. Only the larger groups changed a byte.

| Change | Gain |
|---|---|
| Groups of up to 16: 8,000 instead of 11,000. The utility falls by 0.1, and the protein side's chosen pairs from 31% to 28% | 11 to 19 |
| The final directions in their own kernels: decoding 4.6 to 0.7, encoding 3.5 to 1.6. The shard decodes two sets | 6 |
| A short loop that loads the rows which the graph or a sample selects, so that their cache misses overlap | 5 |
| Judging and encoding one range of cells at a time. It also saves 3 bytes a cell, and threads share the encoding | 3 |
| Zeros instead of subnormal floats in the unused lanes of a batch | 2 |
| The frame's links in one kernel, on contiguous rows | 4 |
| A bucket sort of the slots' keys | 3 |
| A kernel for the systematic sample, and no `np.unique` | 2 |
| Ten terms a pass in `add_scores` instead of 25, which do not fit into AVX2's registers | 2 |
| Covariances without a transposed copy, and kernels for the links of a round | 4 |
| A worker touches 40 MiB of heap when it starts. This only moves 12,000 page faults out of its first run | 55 for each worker, once |

| Two processes at once on one core, three repeats, ms | 81004860 | 12d5ff89 |
|---|---|---|
| A result | 337, 328, 330 | 154, 148, 159 |
| The rounds, which by then also had [one step less](wire-precision.md) | 76, 76, 78 | 59, 57, 60 |

Whole runs of 12d5ff89 against 81004860, so with the narrower messages too, in thousandths. The 2-bit directions had lowered
the mean `match_score` by 0.005, so its intercept rose from -3.75 to -3.72.

| Inputs | Runs | Accuracy | Standard error | Calibration error | AUROC |
|---|---|---|---|---|---|
| Ten real datasets | 120 | +1.3 / -0.8 | 0.9 / 1.1 | +1 / 0 | -1 / 0 |
| Four simulations of 20,000 cells | 32 | +0.3 / +3.1 | 1.9 / 3.6 | 0 / -1 | +7 / +4 |
| The burst's first two sites | 16 | +1.2 / +1.8 | 0.8 / 1.3 | +4 / +2 | +6 / -1 |
| One `weak` biology, a million cells | 20 | +15 / +11 | 12 / 8 | +5 / -3 | -10 / -15 |

## In the burst

The target is 0.45 core-s a run for both sites' workers. These bursts had seed 232 and 14 full-size sites on 32 idle Zen 3 vCPUs. They did
not alternate, and that machine's speed drifts by 15%.

| Commit | Workers' core-s a run |
|---|---|
| 81004860 | 0.95 |
| e1f5aa41: groups of 8, the ranges, and the rounds' first changes | 0.53 to 0.62 |
| 74efce17: also the directions' kernels | 0.58 |
| **2e977bcf: every change, six bursts** | **0.47 to 0.50** |
| The same with 8 workers of one thread, which [need twice the memory](burst-server.md) | 0.44 to 0.45 |

**The target was missed** by 4 to 11%. So was that of 300 runs a minute for a one-core site: with 3 million cells, `benchmarks.site_rate --workers 0`
rose from 114 at 81004860 to 251 at 4a046045, in one measurement each. Both commits differ by other work too.

**What binds.** Of a result's 176 ms under `perf`, the cells' choice has 67, and its products, at the core's peak, 31. Confidence and encoding have
28, the candidates 17, the verified reads 15 and the meta-cells' scores 8. In a serving worker, the rounds take 80 ms instead of the 57
of a replay, and half of that is numpy and Python. Nothing else that was found would save over 2% without costing candidates.

## Rejected

| Option | Result |
|---|---|
| Skipping candidates that are 3 standard deviations of the cells' noise behind | 11.0 and 10.0 of 11 remain; at 2, 11.0 and 8.3 |
| Groups from all meta-cells of a population within 64 positions | Not built. 4,500 groups would save about 12 ms, and still fewer pairs would be chosen |
| Transposing the residuals with vector loads of stride 7 | LLVM inserts one element at a time: 31 ms instead of 14 |
| The cells' codes by a chain of vector selects | 5.2 ms instead of 6.4, without the lineage masks |
| Batches of 8 cells | Not vectorised: 100 ms instead of 14 |
| Chunks of 20,000, 40,000, 160,000 or 320,000 cells | 6, 1, 4 and 11 ms slower than 80,000 |
| Huge pages for numpy's arrays, or for the whole heap | No gain, and at most 5% |
| Computing a part of the result during the final solve | Not built. Only the meta-cells' scores, 7 ms, do not need the matching |

## What LLVM vectorises

Each of these made a loop 3 to 10 times slower without changing a result:

- A constant number of iterations with a short body. The loop is unrolled into scalar code before the vectoriser sees it.
- Fewer than 16 iterations, if the loop needs a check for aliasing.
- Factors that are read inside the loop from the record that it writes. They must be local variables.
- A helper that is compiled on its own, where it cannot know the shapes. `compile_expanded` avoids that.
- Two rows of sums in one loop, in 15 of 16 shapes that were tried.

## A loss that the release check found

The comparisons above had no simulated image and not the second generator. With 20,000 cells, five seeds and the same preparation,
commits before and after this design give, from protein to RNA:

| Accuracy / macro recall | Before (4fc0e6d6) | 11 candidates (2507c7c2) | Also the narrower messages (6635909b) |
|---|---|---|---|
| `imaging` | 0.660 / 0.507 | 0.649 / 0.491 | 0.649 / 0.492 |
| Second generator, `balanced` | 0.919 / 0.820 | 0.916 / 0.809 | 0.913 / 0.807 |

Later commits change neither. The ten real datasets lose nothing: over 24 seeds, they differ from 4fc0e6d6 by +0.001 / -0.001 (protein / RNA).
With three seeds, `mibi_dcis` and `cytof_blood` seemed to lose over 0.01, but that is their deviation between seeds.

The 11 best candidates tend to be of one type, so a cell of another type in a mixed meta-cell cannot reach its own.
`experiments/diverse_candidates.diff` lowers a pair's rank by 0.05 for each candidate of its population:

| Protein to RNA, in thousandths | `imaging` | Second generator | `balanced` | `weak` | Real |
|---|---|---|---|---|---|
| 20,000 cells, accuracy / macro recall | +7 / +8 | +3 / +8 | 0 / +1 | -2 / -1 | 0 / 0 |
| 600,000 cells | +1 / +3 | | -1 / -2 | -1 / -1 | |

Each entry has three runs, and the real ones 20. It was not adopted: it adds a tuned constant and a loop to the critical path, and gains
nothing on real data or at full size.
