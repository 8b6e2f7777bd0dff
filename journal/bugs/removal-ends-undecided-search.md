# Removing an undecided dataset let its cells be prepared again

**Found by** an independent test of withdrawals.

**Symptom.** The steward removed an undecided, normalized copy and prepared its source again. A new run exported the withdrawn donor.

**Cause.** A preparation recognizes the cells in doubt by the hashes in the undecided dataset.

**A first fix** refused the removal until the steward had decided. An independent test of it found two datasets that could be neither
decided nor removed: a copy without a donor column, and any dataset after the removal of the withdrawn version by its digest.

**Fix.** No withdrawal prevents a removal. The tombstone has the hashes of its sampled rows, so a preparation recognizes them without
the dataset, and `--absent-from` needs neither dataset. A preparation with the removed digest succeeds and is undecided again.

**Cost.** The hashes of up to 200 cells, and one more for each id, stay for good, even if the cohort proves unrelated. After the removal,
they identify only cells that lack at most one value, like those of a withdrawal whose source is gone.

**Test.** `test_suspected_cells_of_a_removed_dataset_are_not_used` and the two `test_absence_*` in
`tests/site/governance/test_withdrawal_certainty.py`.
