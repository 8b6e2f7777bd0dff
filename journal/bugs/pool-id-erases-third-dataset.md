# A pool's id erased a person in a third dataset

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** A dataset of healthy people lost the member of a pool whose case was withdrawn.

**Cause.** Any covered dataset's donor column selected cells in a common file.

**Fix.** Only the named id in the named dataset's column does. Any other id makes them undecided, unless that column rules
them out. See [the rule](../withdrawal-coverage.md).

**Test.** `test_pool_id_does_not_select_cells_of_a_third_dataset_of_the_file` in
`tests/site/governance/test_withdrawal_certainty.py`.
