# Suppressed means describe a dominant donor

**Found by** `experiments/level_factors.py`: the best meta-cell row or axis exceeds r = 0.6 in 2 of 128 cohorts.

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
on real cohorts was not measured.

## Fix

A dominated pool now lowers that donor's weight ([released means](../released-means.md)). That removed the zeros, but the axis stayed at 0.68, so my diagnosis had been incomplete.
The noise moves each cluster towards the same weights of donors by their gains, and measured a gain from cluster means that include the donor. It therefore corrected only a part of
a large donor. The gains are now fitted jointly, and the further correction gets the donor's noise. What remains grows with the donor's level, probably through the caps that it sets.

| The added and the withdrawn donor, in one version | Best row or axis of seed 163 | Cohorts above 0.6 | Number of zeros, at most |
|---|---|---|---|
| 0.5.0 | 0.71 | 2 of 64 | 0.79 |
| A lower weight | 0.68 | 2 of 64 | 0.25 |
| With joint gains | 0.63 | 1 of 64 | 0.24 |
| With their noise | 0.57 | 0 of 128, of which 64 are new | 0.26 |

**Tests.** `test_suppressed_means_do_not_describe_a_donor_with_half_of_many_metacells`, and `test_flags_describe_no_donor` in `tests/privacy/test_profiles.py`.

**Cost.** Datasets with a donor floor get other digests.
