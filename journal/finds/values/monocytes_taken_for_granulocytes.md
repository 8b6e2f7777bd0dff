# A panel without CD14 and HLA-DR loses its monocytes as granulocytes

**Kind:** WRONG. A regression of the rule on granulocytes.

**Promise.** A declared run matches the common lineages. Of `myeloid`, it leaves out only neutrophils and mast cells.

**Steps.** Remove the granulocytes and unlabelled cells from the protein side of `cytof_blood`, and the markers CD14 and HLA-DR. CD33, CD64, CD11c and CD15 remain.
Declare `T,NK,B,myeloid` on both sides, and match.

**Result.** No monocyte of either site is labelled. The run succeeds, reports 8.1% granulocytes in a file that has none, and says that the protein dataset
does not share `myeloid`. Without the two markers, `mibi_dcis` matches 3% of its RNA myeloid cells instead of all, although its panel has CD68 and CD11c, and
37% of its protein mesenchymal cells instead of 93%. `teaseq` loses a quarter of its CD14 monocytes, and `cytof_marrow` 42% of its monocytes. Without HLA-DR
alone, `cytof_blood` loses all pDCs.

**Cause.** `find_granulocytes` in `lineages/subtypes.py` compares the granulocyte markers with the highest of CD14, CD163, F4/80 and MHC II, which is 0 if the
panel has none. Any level above 0.025 is then evident, and levels are relative to the brightest population, so background passes. `has_only_granulocytes`
then removes `myeloid` from the run.

**Control.** Without CD15 too, 100% and 99% of the monocytes are right. With CD15, release 0.5.0 has 100% and 98%.

**Test.** `test_monocytes_are_matched_without_a_mononuclear_marker`.
