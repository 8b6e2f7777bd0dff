# A filter on a quadrant left the partner unmatched

**Found by** a comparison of filters, as a cost of the [fix for filters on several types](type-filters.md). One quadrant of the spleen
matched 7% of the partner. The opposite fault showed on the way: a quadrant of `mibi_breast` without its T cells gave 43% of the
partner's cells a wrong lineage, against 2% with the rule of 0.3.0.

**Cause.** The lead saw only which meta-cells are selected. In a quadrant, those are the few in which a quarter of the cells forms a majority.

**Fix.** The site judges its cells' counts, in `method/regions.py`, and sends one of three levels for each population. The table has the mean
percentage of the partner's cells in matched populations, over ten pairs of real datasets, on which the limits were chosen.

| Filter | Filters | Counted cells | The rule of 0.3.0 | Before | After |
|---|---|---|---|---|---|
| A quadrant | 8 | All | 57 | 86 | 96 |
| A half | 4 | All | 90 | 99 | 100 |
| 90% of one lineage and 30% of the others | 108 | The others | 19 | 82 | 83 |
| The same without one lineage | 359 | That lineage | 3 | 25 | 15 |
| A quadrant without one lineage | 36 | That lineage | 7 | 56 | 48 |
| One to three lineages | 648 | The others | 7 | 7 | 7 |
| One to three labels | 473 | The others | 7 | 7 | 7 |
| All but one to three labels | 392 | Those | 24 | 27 | 24 |

One flag for the whole dataset fixed the quadrants, but matched an excluded lineage more often than before. The counts alone, without the
lead's test, lose a region with 90% of a tumour and 30% of the other cells.

**Test.** The two tests on a quadrant in `tests/method/test_filters.py`.

**Cost.** The server and shards learn the levels. A level is 0 unless the lineage has a selected meta-cell, which meets the floors.

A region without a type that is a minority of its own populations has the counts of a whole region, so
[a test of the cells' positions](many-type-filter.md) has replaced the levels.
