# The names of filter values decided which cells were matched

**Found by** an independent test of the method, and a check of users' tasks. Filters on unrelated clusters 0 to 3 matched every
selected B cell and monocyte with a T cell. Two names for T cells left half of the selected cells of an image unmatched, and
only the export said so.

**Cause.** Equal values turned off the support, the similarity limit and the lineage conflict. Other values got no help against
spillover.

**Fix.** No rule reads the values now, and the similarity limit and the lineage conflict always apply. A site tests on its cells'
components whether the selected cells of an unmatched population share what distinguishes the matched ones
([Method](../../docs/method.md#filters)). The status, the report and the exports give each site's unmatched share of meta-cells.

The table has the matched percentage of the named cells, as a mean over up to ten pairs of real datasets, on which the limits were chosen.

| Rule | Protein T, against T | Protein myeloid, against myeloid | Protein B, of T and B against T | RNA CD8, of CD4 and CD8 against CD4 |
|---|---|---|---|---|
| Before, with different names | 81 | 76 | 1 | 17 |
| The regression alone | 95 | 90 | 4 | 64 |
| The regression, for a minority of a lineage (chosen) | 96 | 90 | 2 | 17 |

A sister subtype shares most of what distinguishes the matched cells, hence the condition that the filter rejects most of that lineage.

**Test.** `tests/method/test_filters.py`, and the last test of `tests/system/test_declared_lineages.py`.

**Cost.** Equal names no longer match every selected cell. With donors and T filters, about a fifth of the protein T cells of
`mibi_breast` stay unmatched, and 38% of the RNA T cells of `mibi_dcis`. The counterpart of the latter is a population that is called T but
has no selected meta-cell, which looks exactly like an excluded subtype.
