# A rare missing lineage leaves half of the stroma unmatched

**Found by** an independent test on real tissue, as a cost of the [fix for lineages without markers](bug-lineage-without-marker.md).
Against RNA without B cells, 43% of the fibroblasts of `mibi_dcis` are matched, instead of 91% with 0.3.0. The status reports the share
of unclear meta-cells.

**Cause.** Every unknown meta-cell may be of the lineage that the partner lacks, so it is left out. Those are 13% of this image, which
also exceeds `max_unshared_share` and so leaves out the other unclear meta-cells.

**Not fixed.** Not counting them towards that limit keeps only a tenth more of the fibroblasts in the run. It also keeps 23% instead of
16% of a tumour that has only a partial marker and no counterpart. Exempting a well identified lineage does not separate the cases:
that tumour counts as confirmed, and these B cells do not.

**Test.** `test_a_rare_missing_lineage_leaves_the_stroma_matched` in `tests/method/test_lineage_checks.py`, an expected failure.
