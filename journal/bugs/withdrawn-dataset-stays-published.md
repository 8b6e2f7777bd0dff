# A dataset without a successor stayed published

**Found by.** A review of the code; an independent test of access control reproduced it.

**Symptom.** After one of three donors had withdrawn, no successor met the floors. Submissions were still accepted, and
every run failed.

**Cause.** The site's catalog ignored withdrawals.

**Fix.** The catalog lists such a dataset only as retired, so that its runs stay visible and its site counts as ready.
The withdrawal itself is never refused.

Omitting every dataset with a withdrawal was tried first. It also hid the name while a successor was being prepared, so
the command now marks a dataset only when that preparation has failed.

**Test.** `test_dataset_without_a_successor_is_erased_and_no_longer_published` in
`tests/site/governance/test_withdrawal_successors.py`.
