# A correct declaration is refused if the partner is enriched for a rare, dim lineage

**Found by** an independent test on real tissue, as a cost of the [check of declarations](wrong-declarations.md). Against RNA with 40%
endothelial cells, the images of `mibi_breast` and `mibi_dcis` are inconclusive. 0.3.0 matched them, and `--accept-inconclusive` still does.

**Cause.** Their endothelium is unconfirmed: it has 2% to 3% of the meta-cells, and a low ratio.

**Not fixed.** The calls cannot tell whether the declaration is right. With its endothelial cells, `mibi_breast` has a ratio of 2.97 in 2% of the
meta-cells. Without them, it has 3.05 in 2%, and the lineage is detected in both. Accepting both would match 40% of the partner
wrongly in the second case.

A second attempt counted single cells, in nine patients' images and four samples. Up to 1.2% of the cells have a ratio over 6 for an unconfirmed true
lineage, and up to 1.3% for a removed one. Confirming a lineage with 20% of the meta-cells would accept the dim T cells of patient 32, which have 25%.
But it also accepts the removed B cells of patient 35 without its tumour, which spillover imitates in 22%.

**Test.** `test_the_rare_endothelium_of_an_image_is_confirmed` in `tests/method/test_lineage_checks.py`, an expected failure.
