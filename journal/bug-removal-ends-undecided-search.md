# Removing an undecided dataset let its cells be prepared again

**Found by** an independent test of withdrawals.

**Symptom.** The steward removed an undecided, normalized copy and prepared its source again. A new run exported the withdrawn donor.

**Cause.** A preparation recognizes the cells in doubt by the hashes in the undecided dataset.

**Fix.** The removal is refused until the steward has decided. It stays possible if either dataset of that decision is unreadable, because
the steward could otherwise never delete it. Hashes in the tombstone were rejected: they could be of an unrelated cohort, would outlive its
removal, and no dataset would be left to decide on.

**Test.** The two `test_undecided_dataset_is_removed_*` in `tests/site/governance/test_withdrawal_certainty.py`.
