# A filter on four cell types can be taken for a region

**Found by** an independent test on real tissue, as a cost of the [test for regions](bug-quadrant-filter.md). With a filter on the T, B, NK and
erythroid cells among 12,000 protein cells of the spleen, 78% of the myeloid RNA cells are matched, mostly to B cells. 0.3.0 matched 3%.
Two of seven further samples show it, with 61% and 96%.

**Cause.** The spleen's populations mix the labelled types with unlabelled cells, so the rate ratio is 0.55: a possible region. The selected
meta-cells of the depleted populations then pass the far-side test in `method/shard/selection.py`, and those populations are offered in full.

**Open.** I looked for a stricter limit on each statistic of that test. None separates these filters from a region that must pass:

| Filter | Selected meta-cells in depleted populations | Their far share | Far shares by lineage | Mean offer |
|---|---|---|---|---|
| The two samples | 66 and 77 | 0.37 and 0.41 | 0.34 to 0.48 | 0.21 and 0.22 |
| 90% of the B cells of blood and 30% of the others | 55 | 0.39 | 0.36 to 0.51 | 0.15 |

**Test.** `test_a_filter_on_all_other_lineages_leaves_the_myeloid_cells_of_the_partner_unmatched` in `tests/method/test_filters.py`, an expected failure.
