# A dataset by specimen hid the donor's other specimen

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** Depending on the order of preparation, the donor's second specimen stayed in use, and the command exited with 0.

**Cause.** Every covered dataset's donor column could prove that a cell is another person's.

**Fix.** Only the named dataset's column proves that. In a dataset by specimen, the donor's other specimens are suspected, and so
are their copies in further datasets.

**Test.** `test_dataset_by_specimen_does_not_hide_the_donors_other_specimen` and the two tests after it in
`tests/site/governance/test_withdrawal_evidence.py`.
