# Checkpoints kept aggregates of a withdrawn donor

**Found by** a review of the erasure code.

**Symptom.** After a withdrawal, each run's final checkpoint still had the means of populations that include the donor.

**Cause.** Only datasets and results were redacted.

**Fix.** Redacting a run also deletes its checkpoints: no round or result can be computed from a redacted dataset. A result of
format version 1 is rewritten first. A serving site repeats this at its start, which covers earlier withdrawals, and after a late
write.

**Test.** `tests/site/governance/test_withdrawal_checkpoints.py` and `tests/site/daemon/test_late_results.py`.

The result keeps the axes of its embedding, which were fitted to all cells. Without them the other donors' cells could not be
exported.
