# A withdrawal reported success and erased nothing

**Found by.** An independent test of site governance.

**Symptom.** Two datasets numbered the same people differently. After P1 had left the first, withdrawing the other
person P1 from the second changed nothing.

**Cause.** A tombstone counted the id that the steward had named as one of its own dataset. That id was also blanked
there.

**Fix.** A tombstone lists the ids that leave its dataset, and a repetition is a search that adds no row. An id that
release 0.3.0 blanked wrongly is recovered from the tombstones.

**Test.** `test_same_id_of_another_person_is_no_repetition` in `tests/site/governance/test_withdrawal_coverage.py`.
