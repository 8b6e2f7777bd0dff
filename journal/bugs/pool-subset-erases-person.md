# A subset of a pool erased the pool's other member

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** A dataset by pool kept only the donor of one pool. Its id then selected the other member in the common file, also in
the named dataset.

**Cause.** Every covered dataset's donor column counted as naming a person.

**Fix.** Only the named dataset defines the person. A cell that it gives to somebody else is never erased through another dataset.
A file's id only makes a cell suspected if any covered dataset gives it to somebody else.

**Test.** `test_pool_of_which_a_dataset_keeps_one_member_does_not_erase_the_other` in
`tests/site/governance/test_withdrawal_evidence.py`.
