# Plasmacytoid dendritic cells counted as B cells

**Found by** an independent test on real tissue. Myeloid and T cells of `mibi_dcis`, declared with `B`, were matched without a warning, and a third
of the partner's cells got a wrong lineage.

**Cause.** pDCs express JCHAIN, MZB1 and DERL3 of the plasma program, which gave them a B ratio of 1.9. With 6% of the meta-cells they were
[too frequent for doublets](unconfirmed-rna-lineage.md), and so confirmed the lineage.

**Fix.** The plasma program loses the level of the pDC program, whose genes plasma cells lack. The run now leaves the partner's B cells unmatched, and
0.6% are wrong. The accuracy from RNA to protein rises from 0.909 to 0.930 in `mibi_breast`, and from 0.883 to 0.895 in `mibi_dcis`,
together with the [rule on ambient keratins](ambient-keratins.md).

**Test.** `test_plasmacytoid_dendritic_cells_are_no_b_lineage` in `tests/method/test_lineage_checks.py`.
