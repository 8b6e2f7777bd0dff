# A report's heading ignored selected cells without a common lineage

- **Found by** a repetition of the test of two filters that name one type differently.
- **Symptom.** In 1 of 36 runs, 44% of the selected cells were unmatched under the plain heading "Succeeded". That run's record
  was not kept.
- **Cause,** inferred from a run with 40%. For some site secrets, the RNA site's NK cells are local, and 29% of the protein
  meta-cells then take no part. The heading counted only the meta-cells that do.
- **Fix.** It adds the others. The servers do not know which of them the filter selects, so it also requires one selected
  meta-cell without a counterpart. The text below the heading always listed both shares.
- **Test.** `test_metacells_without_a_common_lineage_count_towards_an_unmatched_selection`.
