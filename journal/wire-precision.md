# How many bits the rounds' arrays need

**Problem.** A site sent 2.21 MB a run and received 1.47. With 22 runs at one site behind 100 Mbit/s, the upload alone takes
3.9 s, which is more than the target for the whole burst on separate machines. **A site now sends 1.41 MB and receives 0.84, in
11 steps instead of 12.** Label accuracy is unchanged within its errors. The correlation within cell types fell by about 1%.

## Each change

Bytes are those of the RNA site of a `balanced` pair with 60,000 meta-cells and 30 links. Accuracy is the difference from
81004860 on the same prepared datasets and seeds, in thousandths, protein to RNA / RNA to protein. Single changes were simulated by
rounding. The groups are two `balanced` and two `weak` pairs of 600,000 cells, four simulations of 20,000, and the ten real datasets.

| Change | Up, kB | Down, kB | `balanced` | `weak` | Small | Real |
|---|---|---|---|---|---|---|
| Directions in 2 bits instead of 4 (few seeds) | -360 | -360 | +0.5 / +1.7 | -2.4 / -3.7 | -0.4 / -0.2 | 0.0 / -0.3 |
| Links in 4 bits of their row's range; simulated for round 0 too | -260 | | +0.6 / -0.1 | -4.4 / -0.4 | -1.5 / -0.7 | -0.5 / +0.7 |
| The partner's scores in 4 bits | | -140 | -0.1 / +0.8 | -1.2 / -0.8 | -0.3 / -0.3 | -0.2 / 0.0 |
| No exchange of scores in round 8 | -62 | -3, and the partner's 62 | +0.4 / -0.2 | +0.5 / +1.4 | -0.2 / +0.8 | 0.0 / -0.8 |
| One byte for a row's population and lineages, instead of three | -120 | -120 | Lossless | | | |
| **All, as built** | **-800** | **-620** | +0.4 / +1.0 | +0.3 / -1.0 | +1.3 / 0.0 | +1.3 / -0.9 |
| Its standard error; runs | | | 0.4 / 1.1; 32 | 1.6 / 1.5; 240 | 1.0 / 0.6; 96 | 0.6 / 0.7; 240 |

The single changes have 40 runs on `weak`, and errors of about 4 there. The totals omit the partner's exchanged scores.

## What it costs

Labels are a coarse measure, so two datasets with both modalities in each cell gave a finer one: the correlation between a cell's
measured components and those of its partner, after removing the cell types' means. 24 seeds give errors of 0.001.

| Protein to RNA / RNA to protein | `teaseq` | `mimitou` |
|---|---|---|
| Before | 0.299 / 0.206 | 0.359 / 0.407 |
| Only directions in 3 bits | 0.299 / 0.206 | 0.359 / 0.406 |
| Only directions in 2 bits | 0.299 / 0.205 | 0.356 / 0.404 |
| As built | 0.299 / 0.204 | 0.353 / 0.403 |

The embedding's FOSCTTM changed by at most 0.0002. The scores' AUROC rose by 0.005 to 0.018 on the simulations, and their calibration error
by 0.003 to 0.006; on real data both changed by at most 0.002. In the `site_only` test case, 80% of such cells stay unmatched over 100
seeds, against 81%. Those seeds also showed that the share can be as low as 33%, with either code.

## Rejected

| Design | Why |
|---|---|
| Scores in 3 bits | Loses 2.1 ± 0.6 on real data |
| Scores with 16 levels instead of 15 | A zero becomes half a step, which is proportional to the row's peak. A site of rank 2 got a third component with a correlation of 0.54 |
| Compactness in 4 bits | Loses 2 to 11. I had expected it to be the least sensitive array, and it is the most |
| A scale for each column of the directions (`experiments/direction_scales.diff`) | No gain in the finer measure |
| Compressing messages | zlib saves 24% of the old bytes and 20% of the new. Its output may differ between library versions, so digests must cover the plain bytes, and the server would have to expand every message |

[Earlier](speed-rounds.md#rejected), 4-bit links had lost macro recall on one small simulation. Now they use the row's range instead of
its peak, round 0 keeps 8 bits, and macro recall on the small group changed by 0.0 / +2.1.
