# Marrow progenitors contradicted a correct declaration

**Found by** an independent test on real tissue, as a cost of the [check for small omitted lineages](small-omitted-lineage.md). The RNA of
`cytof_marrow` without monocytes and dendritic cells was refused for omitting `myeloid`. 0.3.0 gave 20 of 1,400 protein cells a wrong lineage.
Adding `myeloid`, as the error suggested, gives 334 a wrong one.

**Cause.** Granulocyte-monocyte progenitors express MPO, ELANE and AZU1, which are in the neutrophil program. They are 14% of the meta-cells,
and the limit is 10%.

**Fix.** Only progenitors transcribe these three genes of the primary granules; the monocytes of the same marrow hardly do. A population with a
mean level of 0.5 of them no longer contradicts a declaration with `progenitor`. The calls themselves are unchanged. The whole marrow without
`myeloid`, and the progenitors without either name, are still refused.

An exemption by the progenitor program does not work: most of these populations have a ratio under 0.4 for it. A limit of 25% would bring back the
wrong results of small omitted lineages.

**Test.** The two tests on progenitors in `tests/method/test_lineage_checks.py`.
