# `check` reported a running removal as incomplete

- **Found by** an independent test of concurrent commands, and again by the final check.
- **Symptom.** Beside removals, 1 of 87 and 1 of 41 checks of an intact site failed with "removal(s) or withdrawal(s) are incomplete".
- **Cause.** `check` counted the pending erasures once, which could fall between a tombstone and its deletion.
- **Fix.** It polls for up to 5 s. A longer erasure is still reported as incomplete.
- **Test.** `test_only_an_erasure_that_stays_incomplete_is_reported` in `tests/deploy/test_storage_check.py`.
