# A rare missing lineage left half of the stroma unmatched

**Found by** an independent test on real tissue, as a cost of the [fix for lineages without markers](lineage-without-marker.md).
Against RNA without B cells, 43% of the fibroblasts of `mibi_dcis` were matched, instead of 91% with 0.3.0.

**Cause.** Every unknown meta-cell counted as possibly of the lineage that the partner lacks. Those are 13% of this image, which
also exceeds `max_unshared_share` and so left out the other unclear meta-cells.

**Fix.** The ratios do not separate the cases: a tumour with only CD138 counts as confirmed, and these B cells do not. The panel does.
CD20 marks nearly all B cells, and CD138 only some tumours. Preparation now stores the [covered](../../docs/method.md#lineages) lineages,
which no unknown meta-cell can have. This also removes two [regressions on the spleen](spleen-unknown-cells.md).

**Test.** `test_a_rare_missing_lineage_leaves_the_stroma_matched` and the test before it in `tests/method/test_lineage_checks.py`.

**Cost.** A lineage without any population looks like a failed stain, so it is not covered. Neither is any in a dataset of 0.3.0.
