# A correct declaration was refused if the tumour is mostly local

**Found by** an independent test on real tissue, as a regression of the [check of declarations](wrong-declarations.md). With the donor
floor, the RNA of `mibi_dcis` had "no distinct population" of epithelial cells for about one site secret in eight.

**Cause.** Only 8 of its 262 shared meta-cells are epithelial. The donor noise moves their ratio between 3.6 and 5.0, and a rare lineage
needed about 3.9.

**Fix.** A ratio of 3.5 confirms a lineage in RNA, which all of 40 secrets reach. My first limit of 3 let a wrong declaration pass:
over ten samples, the doublets that the check must refuse have 1.4 to 3.15. The local populations would confirm it
too, but nothing that leaves the site may depend on them.

**Test.** `test_the_few_shared_metacells_of_a_mostly_local_tumour_confirm_its_lineage` in `tests/method/test_lineage_checks.py`.

**Left.** Half of that file shares only mixed epithelial meta-cells, with the ratios of those doublets. Such runs are still inconclusive.
