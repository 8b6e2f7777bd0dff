# The order of the donors decided whether a serum level was a gene

Found by an independent test of the fix for [clinical columns](clinical-column-among-counts.md).

**Cause.** Runs whose steps mostly have one sign were attributed to sorting by that gene. The levels of a few donors often
have such steps, and those of two always do.

**Fix.** Sorting does not reduce the number of a gene's values. It no longer explains the runs if the genes that are
positive in at most as many cells have, in the median, over four times as many values. In public subsets, all 160
ascending columns of 2 to 8 donors are recognised among normalised logarithms with two or more decimals, and none of
14,004 sorted gene columns on six scales is lost.

**Open.** Ascending levels mostly still pass among genes with few values: counts, their plain logarithms, and small
logarithms with one decimal.

**Test.** `tests/datasets/sources/test_annotations_among_genes.py::test_clinical_column_among_logarithms_is_an_annotation_in_any_order`
