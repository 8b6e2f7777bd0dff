# Marrow progenitors contradict a correct declaration

**Found by** an independent test on real tissue, as a cost of the [check for small omitted lineages](bug-small-omitted-lineage.md). The RNA of
`cytof_marrow` without monocytes and dendritic cells is refused for omitting `myeloid`. 0.3.0 gave 20 of 1,400 protein cells a wrong lineage.
Adding `myeloid`, as the error suggests, gives 334 a wrong one.

**Cause.** Granulocyte-monocyte progenitors express MPO, ELANE and AZU1, which are in the neutrophil program. They are 14% of the meta-cells,
and the limit is 10%.

**Open.** I looked for an exemption of populations that also show the progenitor program. These have myeloid ratios of up to 4.4, and most have progenitor
ratios under 0.4, so the programs cannot tell them from mature cells. A limit of 25% would bring back the wrong results of small omitted lineages.

**Test.** `test_marrow_progenitors_do_not_contradict_a_declaration_without_myeloid` in `tests/method/test_lineage_checks.py`, an expected failure.
