# A filter that omits a cell type was taken for a region

**Found by** an independent test on real tissue, as a cost of the [test for regions](bug-quadrant-filter.md). With a filter on the T, B, NK and
erythroid cells among 12,000 protein cells of the spleen, 78% of the myeloid RNA cells were matched, mostly to B cells. 0.3.0 matched 3%.
A quadrant without its T cells matched all T cells of the partner.

**Cause.** The tests saw only each population's count of selected cells, and the positions of about 70 meta-cells. The spleen's populations
mix labelled types with unlabelled cells, so the counts are those of a region. The share of meta-cells on the far side of their population
was 0.37 to 0.41 for these filters and 0.39 for a true region, so no stricter limit helped.

**Fix.** The site has thousands of cells to decide with. `method/regions.py` now tests whether the selected cells of each lineage are
[typical of their populations](../docs/method.md#filters), and sends one bit for each population. The lead's test and the three levels are deleted.

I tried 4,125 filters on 15 pairs of real datasets or samples of them. The table has the mean percentage of the partner's cells that are in
matched populations, with the rule of 0.3.0, before and after. A type is *inseparable* if the rule of 0.3.0 matches over a quarter of it
under a filter that omits nothing else.

| Filter | Filters | Omitted cells | Cells with a selected counterpart |
|---|---|---|---|
| Lineages or labels | 1,828 | 12, 13, 12 | 83, 83, 83 |
| A region without one lineage | 773 | 2, 9, 3 | 59, 80, 79 |
| A random region without one label | 402 | 7, 36, 14 | 83, 95, 93 |
| A region without an inseparable type | 742 | 36, 74, 51 | 74, 94, 91 |
| A half of a section | 28 | | 91, 99, 98 |
| A quadrant | 28 | | 45, 94, 88 |
| The neighbourhood of one lineage | 28 | | 50, 64, 56 |
| 90% of one lineage and 30% of the others | 112 | | 16, 84, 79 |

Of the filters on types, 26 were over 10 points worse than with the rule of 0.3.0, and now 2 are. The limits were chosen on these
cases. On seven further samples, 13 of 500 were, and now none is.

In 481 whole runs against release 0.3.0 itself, 49%, 57% and 56% of the partner's cells get the right lineage, and 3.0%, 3.9% and 3.5% a wrong one.

| Also tried | Result |
|---|---|
| Deleting only the lead's test | It fixes the filters on types, but not the regions without a type. The last row falls to 71 |
| No limit on the displacement, or 0.15 | Over 20 filters on types stay 10 points worse |
| No comparison of distinct with other cells | Quadrants without T cells match a fifth to a half of the partner's |
| Half of the dataset's rate in each population | An omitted label falls from 14 to 8, but a half of the spleen leaves 15% of the partner's B cells unmatched |

**Test.** The tests on a minority type, on a subtype and on all other lineages in `tests/method/test_filters.py`.

**Cost.** Regions leave up to 8 points more of the partner unmatched, which the status shows. A filtered site reads its cells' components
once more, in round 8.

**Left.** A region without a close subtype or an inseparable type still matches more of it than 0.3.0 did, which also left much of a plain region
unmatched. An expected failure in the same file shows it.
