# A late write stored a withdrawn donor's matches again

**Found by.** An independent test with disk faults.

**Symptom.** A replay's write stalled during a withdrawal. Afterwards both copies of the result held the donor's
matches, although exports omitted them.

**Cause.** A serving site redacted each result once for each withdrawal.

**Fix.** It redacts a result again whenever one of its copies has changed.

**Test.** `tests/site/daemon/test_late_results.py`.
