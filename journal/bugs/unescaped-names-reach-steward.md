# A researcher's text could control the steward's terminal

- **Found by** an independent test of guards.
- **Symptom.** `site audit --entries` and the warnings of exports and reports printed requested column and gene names raw.
- **Cause.** Only some callers escaped them.
- **Fix.** The functions that print entries and warnings escape their text.
- **Tests.** `test_requested_name_cannot_control_the_terminal` in `tests/site/governance/test_audit_log.py`.
- **Cost.** None.
