# A filter on several cell types matched the partner's other types

**Found by** an independent test on real tissue, as a regression of the [fix for regions](region-filter.md). A filter on the
epithelial and myeloid cells of `mibi_dcis` matched all of the partner's T cells, mostly with myeloid cells. 0.3.0 matched about 5%.

**Cause.** The tumour set the typical rate, so the mixed populations of the second type were not enriched. The few selected
meta-cells of other populations faced that type and not the tumour, so they counted as lying on the far side, like a region's.

**Fix.** In `method/shard/selection.py`, the near side is now the gradient of a regression of all populations' rates, so every
selected type contributes. The whole dataset must pass the test, not only a lineage. The depleted populations also need 7.5% of the
typical rate, because a type that is too rare for a population of its own has no direction.

I tried every filter on one, two or three lineages, and random sets of labels, on each side of ten pairs of real datasets. The table
has the mean percentage of the partner's cells of other lineages that are in matched populations, or of all lineages for a region.

| Filter | The rule of 0.3.0 | Before | After |
|---|---|---|---|
| One lineage | 2.5 | 2.5 | 2.5 |
| Two | 5.9 | 9.7 | 5.9 |
| Three | 11.1 | 20.7 | 11.1 |
| Two or three random labels | 4.8 | 7.5 | 4.7 |
| A region with 90% of one lineage and 30% of the others | 32 | 85 | 82 |
| A half of the spleen | 93 | 100 | 100 |
| A quadrant | 61 | 80 | 65 |

Of the 771 filters on types, 59 were over 10 points worse than with the rule of 0.3.0, and now none is. The limits were chosen on
those. None of 960 filters on eight other pairings and preparations of these datasets is either.

A comparison of 462 whole runs with release 0.3.0 showed a second cause. With T and myeloid cells against B and myeloid cells, the
[test for spillover](filter-names.md) accepted a population of T cells, and 17% of the selected cells got a wrong lineage instead of 8%.
A population now needs a score of half of its selected share. That lowers the matched share of protein T cells under two T filters from 96% to
93% on average, and to 73% at worst. The worst of the three runs that remained over 3 points worse had
[another cause](spleen-unknown-cells.md). After its fix, one of 192 runs is 3 points worse than with 0.3.0, and seven are
over 3 points better. That one has T and myeloid cells of `mibi_breast` against B and myeloid cells; 11% are wrong instead of 8%, and 31%
right instead of 25%.

**Test.** The tests on several types, on rare types and on a type with its own population in `tests/method/test_filters.py`.

The meta-cells of a quadrant are about as biased as those of three types, so quadrants need [other evidence](quadrant-filter.md).
