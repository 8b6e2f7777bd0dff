# The cell-level result

**Problem.** The busiest one-core site of the burst has 20 runs on 2.8 million cells, and so about 0.4 core-seconds for
each. Its result alone took 1.0, and a second pass over the cells for compactness and the frame took more. The target for
the result, from the checkpoint to two durable files, was 0.15.

**Conditions.** 2.8 million cells in 60,000 meta-cells, one thread, verified reads from the page cache. The 32 Zen 5 vCPUs
had a load average of 40 to 70, so a thread mostly shared its core and the L3 cache. No idle machine was measured.

## Result

| CPU seconds, alternating | Before (4495e8d) | After |
|---|---|---|
| Three medians | 1.09, 0.99, 0.93 | 0.22, 0.23, 0.22 |
| Best and worst repeat | 0.92, 1.13 | 0.17, 0.32 |

At a load of 42, the best of 100 repeats took 0.152 s, and the best times of their parts add up to 0.139 s. So the target
is missed on a loaded machine, and probably just met on an idle core. A result allocates 33 MB at its peak. With eight
threads it takes 0.14 s of wall time and 0.30 of CPU time. Its kernels compile in 6 s. Compiled for Zen 4, Skylake, Haswell
and a generic CPU, they give identical bytes in 0.18, 0.26, 0.28 and 0.77 s.

| Part, ms | Before | First version | Final | Bound | Of the bound |
|---|---|---|---|---|---|
| Verified reads | 48 | 14 | 12 | 10 | 100 MB at 10 GB/s |
| Tables, exemplars, votes and candidates | | 54 | 48 | 9 | 0.73e9 float32 products at 83e9 a second |
| Embedding and choice | 870 for these three | 132 | 70-102 | 32 | 5.4e9 products at 166e9 a second |
| Confidence | | 44 | 29 | 3 | 30 MB |
| Encoding and two files | 25-79 | 20 | 12 | 4 | A CRC-32 and two copies of 8.9 MB |

The bound is 0.06 s at the nominal 2.6 GHz with a whole core. In a profile, the three loops of products take 55 ms against
41. The rest has no part above 12 ms: normalising the cells (12), cache misses on rows of 60,000-row tables (17), the
breadth-first search (7), recording the choices (5) and transposing the residuals (4).

## Each change

| Change | Own gain |
|---|---|
| Compactness from a stored variance | One pass over the cells; 0.16 s at 2 million cells in the prototype |
| Populations, masses, smoothed components and denoised features stored | In the prototype, 0.065 s a run and 0.2 s in each new process. With the residuals they add 1.1-1.5 s and 25% of disk space to a preparation |
| 4-bit residuals with a step for each cell: 28 bytes instead of 92 to 100 | Reads fall from 48 to 12 ms |
| Checksums of 64 KiB instead of 256 | xxhash then keeps the GIL. It hashes 41 instead of 53 GB/s; the gain in a burst was not measured alone |
| Two terms in each int32 multiplication | The choice's kernel takes 34 ms instead of 54 in float32 |
| A meta-cell's candidates copied to one array | The choice falls from 53 ms to 21, and the copy takes 8. With four separate rows LLVM emitted 44 comparisons for aliasing in each step |
| Confidence only for candidates that a cell chose, 4 to 7 of 32 | 16 to 8 ms |
| Reading a chunk's table rows in order before its kernel | 158 to 151 ms |
| 3 bytes a cell instead of 5, written by the kernel | Encoding and writing fall from 68 to 20 ms |

The status follows from the pair, and an unmatched cell needs no score, so one byte holds a logit or the reason.

**One byte a cell** came after the tables above. On one-core virtual machines, writing the two copies of 8 MB took 0.07
core-seconds, a fifth of the site's time for a run. Segments with a dictionary of pairs and ranges of codes shrink the
cells' 8.4 MB to 3.5 (protein) and 2.9 (RNA) without loss, for 12 and 7 ms of encoding. Skipping a cell that is already in
its range halved the second figure. On the 32-core machine, where a write is cheap, this costs more than it saves; the gain
on the small machines has not been measured.

## Rejected

| Option | Result |
|---|---|
| float32 in 16 lanes; int16 in 32 lanes (`experiments/cell_kernels.py`) | 54 and 40 ms against 34. A third of 32 lanes is empty, and a 16-bit broadcast is no plain load |
| int8 cells, multiplied by `pmulhw` | The embedding takes 32 ms instead of 19 with exact 16-bit sums, and reads twice as much |
| Folding the loadings into the candidates | Not built: 2,300 products a cell instead of 1,900, and the norm still needs the embedding |
| Residuals of 40, 32 or 24 components | Real data lose nothing, but small simulations lose 0.001, 0.002 and 0.0025 from protein to RNA |
| Tuples instead of array rows, to avoid alias checks | Seven times slower: indexing a tuple is a switch, and the loop is not unrolled |
| Eight candidates in each step | Past the unroll limit; the result takes 0.74 s |
| Offsets and counts inside the copied rows, and all 32 rows in one sum | LLVM vectorises across the rows, with gathers: 31 ms instead of 2 |
| Tiles of 64 or 208 lanes; chunks of 20,000 or 40,000 cells | No difference |
| 16 local candidates and 16 exemplars; 256 exemplars | Up to 0.0007 worse; no better |
| Other slopes for `match_score` | No better calibration on both sides |

## Accuracy

Entries are differences in thousandths, protein to RNA / RNA to protein. First on the same final checkpoints as 4495e8d:
ten real datasets with eight seeds, 15 small `weak` simulations and 15 other small ones with two, and four of 1.2 to 2.8
million cells with four. The first two rows used a part of these.

| Cumulative | Real | `weak` | Other small | Full size |
|---|---|---|---|---|
| The new pass, with exact compactness | -0.3 / -2.6 | -0.2 / -1.2 | -0.9 / -0.7 | -1.1 / -0.2 |
| Stored variance | +2.4 / -1.3 | +1.6 / +2.1 | -1.3 / -2.1 | -1.0 / -1.2 |
| A quarter of it from the neighbours; exponent 1.9 instead of 2.2 | +2.2 / +1.4 | +2.0 / +3.1 | -1.3 / +1.4 | -0.2 / -0.8 |
| Link weight 0.2 instead of 0.16 | +1.7 / +1.6 | +2.2 / +4.1 | -1.0 / +2.5 | +0.5 / +0.5 |

On real data, 24 dimensions and 32 candidates each cost 0.2 / 0.7. Four bits, 48 components and unsmoothed vectors in the
votes each change accuracy by at most 0.5 in any group.

Then whole runs, which include the stored features, against the same tree without these changes, with standard errors
over the runs:

| Inputs | Runs | Accuracy | Macro recall | Calibration error |
|---|---|---|---|---|
| `real` | 120 | +2.9 ± 0.8 / +1.8 ± 1.7 | +1 / +4 | +4 / +6 |
| `held-out`, not used in tuning | 45 | +0.3 ± 0.9 / -2.4 ± 1.0 | +1 / -2 | -3 / -4 |
| 20 further `weak` biologies, not used in tuning | 40 | -2.8 ± 2.0 / -0.3 ± 2.1 | -1 / -3 | -2 / +8 |
| Full size, new seeds | 24 | +0.1 ± 2.2 / -2.6 ± 2.3 | -4 / -5 | -9 / -6 |
| Full-size `weak` alone, with more seeds | 36 | -2.3 ± 1.6 / -0.6 ± 1.4 | -1 / -1 | -9 / -3 |
| `filters` | 177 | +1.9 ± 1.3 / -0.6 ± 1.7 | +1 / -1 | -6 / +6 |
| `overlap` | 197 | +0.4 ± 0.8 / 0.0 ± 1.1 | +1 / -1 | -9 / -8 |

The gains on the tuned simulations did not carry over: new ones lose about 0.001 on average. The AUROC of `match_score` on
real data rises by 0.005 / 0.013, and its intercept moved from -3.8 to -3.75 to keep its mean.
The correlation of imputed genes (`benchmarks.imputation`, four seeds) went from 0.2844 to 0.2835 and from 0.2589 to 0.2587,
and the accuracy of its transferred labels fell by 0.004 in both cases.

## Wrong guesses

- *Most cells choose a pair near their meta-cell.* At full size, 192 pairs take 64% of the protein cells and 77% of the RNA
  cells. Accuracy therefore depends on the purity of a few exemplars: another sample for their selection alone moved the
  mean of eight full-size runs by 0.005. Choosing them better is the likeliest gain in accuracy.
- *`pmaddwd` is the only way to two products in a lane.* A wrapping int32 multiplication does it in any loop shape.
- *Four bits would be too coarse.* They add about 1% to the variance of a cell's own noise.
