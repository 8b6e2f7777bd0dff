# A dataset that was lost during a withdrawal came back with the donor

**Found by.** A review of the code.

**Symptom.** The command exited with 2 for a dataset whose copies were both lost. The site then prepared it again from
its source and used it.

**Cause.** Only a dataset with an earlier withdrawal got a deferred search.

**Fix.** Every unreadable dataset gets one, and sends nothing until it is complete.

**Test.** `test_lost_dataset_is_searched_after_it_has_been_prepared_again` in
`tests/site/governance/test_withdrawal_coverage.py`.
