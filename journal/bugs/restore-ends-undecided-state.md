# A restore made an undecided dataset usable

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** A new run of a normalized copy used the withdrawn person.

**Cause.** Lost tombstones were repeated in the order of their digests. That of a covered dataset erased the cells that the
search had to compare.

**Fix.** The steward's requests are repeated first. If the backup lacks the named dataset, no request can be repeated and the
state is still lost, because the servers store no token of it. The last test of the file is an expected failure for that.

**Test.** `test_dataset_is_undecided_again_after_a_restore` in `tests/site/governance/test_withdrawal_certainty.py`.
