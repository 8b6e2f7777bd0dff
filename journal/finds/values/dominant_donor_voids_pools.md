# The map's NaN values still name the genes of one donor

**Kind:** LEAK. The fix of [the earlier find](flags_name_genes_of_one_donor.md) holds only where the other donors have exact zeros.

**Promise.** Every value that leaves rests on at least three donors, and the limit of an estimate of one donor is r = 0.6. The manual now admits that a feature that
one donor distorts is NaN everywhere, but not how well that names the genes. The fix also means a population to look the same whether no donor or one expresses a feature.

**Steps.** Give `teaseq` five donors. The T cells of one express 30 of 60 monocyte genes. Leave all other counts unchanged, complete an atlas and load its map.

**Result.** In three runs, 26 or 27 of the donor's 30 genes are NaN everywhere, and none of the other 30: r = 0.85 to 0.96, against 0.97 before the fix. In four
of seven runs of this and two similar scenarios, one or two of the donor's genes are NaN in nearly all T populations and in few others, which also names the lineage.
No other gene had that pattern.

**Cause.** `DistortionCheck.flag_feature` in `datasets/preparation/distortion.py` omits a whole feature that one donor distorts, although its monocyte means have
valid pools. The located genes probably come from `is_withheld`: the other donors' ambient counts form valid pools, which a dominant donor makes invalid. The
new test has only exact zeros.

**Control.** Without the donor's expression, no gene is NaN everywhere or located, and r = -0.13. With it, the map of release 0.5.0 has no NaN.

**Test.** `test_omitted_means_do_not_name_the_genes_of_one_donor`.
