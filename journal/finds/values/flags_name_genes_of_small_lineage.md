# The map's NaN values name one donor's genes among those of a small lineage

**Kind:** LEAK. The fix of [the earlier find](dominant_donor_voids_pools.md) holds only while the other donors have a third of a gene's whole signal.

**Promise.** Every value that leaves rests on at least three donors, and the limit of an estimate of one donor is r = 0.6. `docs/privacy.md` admits that such a donor sets the
flags, but not how well they name the genes, and the fix deleted this disclosure from the README's open bugs.

**Steps.** Give `teaseq` four donors. The T cells of one express 10 of 20 NK cell genes at the NK cells' level. Complete an atlas and load its map.

**Result.** In two runs, 8 and 9 of the donor's 10 genes are NaN everywhere, and none of the other 10: r = 0.83 and 0.90. The lineage is not named.
In one run with `impute_genes`, all 10 and one other have the status `suppressed`: r = 0.90, against -0.12 without the expression. Release 0.5.0 documents that status for such a donor too, but its map has no NaN.

**Cause.** `DistortionCheck._loses_signal` in `datasets/preparation/distortion.py` flags every population if one donor has over two thirds of the whole signal. It does not limit that donor's share.

**Control.** Without the donor's expression, no gene is NaN everywhere, and r = 0.43. With 40 genes of B cells, which are 3.5 times as many cells, r = 0.40.

**Test.** `test_flags_do_not_name_one_donor_among_the_genes_of_a_small_lineage`.
