# Suppressed means describe a dominant donor

**Found by** `experiments/level_factors.py`: the best meta-cell row or axis exceeds r = 0.6 in 2 of 128 cohorts. It remains open, with an expected failure in
`tests/privacy/test_threshold_limits.py`.

## Cause

In the worst cohort (seed 163), the first principal axis correlates with the largest donor at 0.67, and at 0.71 in 170 genes that did not select it, so it is no effect of selection.
That donor has half of the cells in seven clusters, and almost none in the others. Where its expression of a gene is twice the others', it gives over two thirds of the signal. All neighbouring
meta-cells are alike, so no pool becomes valid, and they get the background. 4% of the means are then 0, and a gene's number of zeros correlates with the donor at 0.83 over 260 genes.
The noise cannot help, because a suppressed mean gets none.

## Attempts

The same 64 cohorts with three versions each, over 90 genes. Entries are the mean, the maximum and the cohorts above 0.6.

| Rule | Best row or axis | Number of zeros | Outcome |
|---|---|---|---|
| None | 0.46, 0.67, 1 | 0.36, 0.79, 4 | |
| Replace a suppressed mean by its cluster's mean, in the finished table | Up to 0.79 | No zeros | Worse |
| A dense, invalid pool absorbs its neighbours, valid ones too, until it is valid (`experiments/absorbed_pools.diff`) | 0.46, 0.68, 2 | 0.24, 0.64, 2 | It halves the zeros, but the whole region is often dominated |
| A donor may have 4 of a meta-cell's 10 cells, instead of 5 | 0.45, 0.61, 1 | 0.28, 0.59, 0 | The best, but it misses the limit too |

The last rule changes a floor, and every meta-cell. It keeps only 0.5% more cells local in these cohorts of 8 to 9 donors, but three or four donors would have to be nearly equal in every region. Its cost
on real cohorts was not measured. Lowering the dominant donor's weight in the pool, instead of suppressing the pool, is untried.
