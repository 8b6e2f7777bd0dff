# A correct declaration was refused if a lineage is dim

**Found by** an independent test on real tissue, as a cost of the [check of declarations](wrong-declarations.md). The image of
patient 14 of `mibi_breast` has 8% T cells, but the run was inconclusive and advised removing T if it is absent. 0.3.0 matched it.
With `--accept-inconclusive`, 76% of those cells get the right label.

**Cause.** A lineage was confirmed by its ratio against the dataset's best one, or by a ratio of 4 if it is detected. T has 3.6 and is
not detected, and the tumour has 17.3.

**Fix.** I removed one lineage at a time from six protein datasets and from the images of their largest donors, and still declared it.
The imitations reach ratios of 3 to 4.9 without being confirmed, so no limit on the ratio alone works. But most rest on one bright
channel. A ratio of 3 now suffices if two defining markers are bright and the lineage has 5% of the meta-cells. That confirms no further
imitation. The limits were chosen on these cases.

**Test.** `test_a_correctly_declared_image_of_one_donor_passes_the_lineage_check[14]` in `tests/method/test_lineage_checks.py`.

**Left.** Three images with 2% to 4% T cells stay unconfirmed. Their ratios of 2.5 to 3.8 lie among those of the imitations.
