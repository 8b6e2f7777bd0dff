# A declaration that omits a small lineage gave a third of the cells a wrong one

**Found by** the accuracy benchmark. `mibi_dcis` without its tumour, declared without `stromal`, succeeded with 38% of the protein cells wrong.

**Cause.** An omission counted from 25% of the meta-cells on, because spillover makes up to a fifth contradict a right declaration.

**Fix.** Spillover is dim. For lineages that would be confirmed if they were declared, the limit is now 10%. Of 197 runs with one
lineage too few, none is over 25% wrong, and 3 instead of 8 are over 10% wrong.

**Test.** `test_a_small_lineage_that_the_declaration_omits_makes_the_run_inconclusive` in `tests/method/test_lineage_checks.py`.

**Cost.** One of the 77 rightly declared partial overlaps that succeeded now fails: `mimitou` without its T clusters, where over a tenth of the
protein meta-cells still have the markers of T cells.
