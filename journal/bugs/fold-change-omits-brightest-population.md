# A fold change read a withheld reference as zero

**Found by** an independent test of the new [flags](../released-means.md), before their release.

**Symptom.** Genes that are highest in the NK cells of two donors were top markers of B cells, at 2.5 log2 instead of 1.0.

**Cause.** Up to a tenth of a group may be NaN, and was assumed to lie below the highest remaining mean.

**Fix.** The pseudocount grows by the missing share times the level of an expressed gene, or the peak if that is higher.

**Test.** `test_missing_reference_may_be_the_brightest_population`.

**Cost.** Comparisons with missing populations are understated further.
