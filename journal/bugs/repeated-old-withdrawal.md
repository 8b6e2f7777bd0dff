# Repeating a withdrawal of 0.3.0 still missed a dataset

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** The donor's rows had been deleted since. A dataset with one marker fewer stayed in use, and the command exited with
0.

**Cause.** A repetition ignored incomplete comparisons, as if the first command had made them.

**Fix.** After a tombstone of 0.3.0, such a dataset is undecided.

**Test.** `test_repeated_withdrawal_of_release_0_3_0_names_a_dataset_that_it_cannot_compare` in
`tests/site/governance/test_withdrawal_evidence.py`.
