# A filter that omits a cell type was taken for a region

**Found by** an independent test on real tissue, as a cost of the [test for regions](quadrant-filter.md). With a filter on the T, B, NK and
erythroid cells among 12,000 protein cells of the spleen, 78% of the myeloid RNA cells were matched, mostly to B cells. 0.3.0 matched 3%.
A quadrant without its T cells matched all T cells of the partner.

**Cause.** The tests saw only each population's count of selected cells, and the positions of about 70 meta-cells. The spleen's populations
mix labelled types with unlabelled cells, so the counts are those of a region. The share of meta-cells on the far side of their population
was 0.37 to 0.41 for these filters and 0.39 for a true region, so no stricter limit helped.

**Fix**, until [the researcher stated the kind](../filter-kinds.md). The site has thousands of cells to decide with. `method/regions.py` now tests whether the selected cells of each lineage are
[typical of their populations](../../docs/method.md#filters), and sends one bit for each population. The lead's test and the three levels are deleted.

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

## Filters on donors and strips

**Found by** an independent test of this fix. A filter on 31 of the 61 donors of `mibi_dcis` matches 70% of the partner's epithelium, and one on the
left third of `mibi_breast` about half of its tumour. Both matched all of it before the fix, and no more than now with 0.3.0.

**Cause.** Three conditions take these filters for one that omits a type.

| Filter | Failing condition |
|---|---|
| The donors | The epithelium is displaced by up to 0.15, and some of its populations have 0.07 to 0.22 of the dataset's rate |
| The strip | The tumour's distinct cells have 0.73 to 0.76 of the rate of its other cells |
| The half of `teaseq` with the highest antibody totals | The T cells are displaced by up to 0.16 |

With nine or four donors in the dataset, the rate ratio is about 0.1, as for cell types. Each of the three rules then matches 55% of the partner on average.

**Open.** I compared relaxed rules on 5,808 filters, on 28 pairs of datasets or samples. The first two columns count the filters that match under 90% of the
cells with a selected counterpart. The others count those that match over 10 points more of the omitted cells than the rule of 0.3.0.

| Rule | Donors of 61 (112 filters) | Strips and quadrants (224) | Types (3,072) | A region or donors without a type (1,846) |
|---|---|---|---|---|
| 0.3.0 | 53 | 178 | 0 | 0 |
| Before the fix | 2 | 17 | 33 | 711 |
| The fix (kept) | 24 | 46 | 3 | 319 |
| No limit on the displacement | 17 | 43 | 106 | 358 |
| A limit of 0.7 for the distinct cells | 23 | 37 | 3 | 391 |
| With a rate ratio of 0.6 and a lineage rate of 0.75, no limit on the displacement or the population's rate | 12 | 38 | 3 | 349 |
| The same, and none for the distinct cells | 10 | 34 | 3 | 381 |

The last two repair the donors' case, but the first of them already matches 99% of the partner's naive CD8 T cells under a region that omits them, up from 3%.
Nothing shows such wrong matches, whereas the status reports unmatched cells, so I left the rule alone. Conditions on the dataset's median displacement,
on the spread of the rates, on a similar enriched population or on wider lineages had the same trade-off.

The tests on a strip and on half of the donors in `tests/method/test_filters.py` are expected failures.
