# After a clock step, the audit log omitted a policy edit

- **Found by** an independent test of operations.
- **Symptom.** An edit that restored the settings from before the step had no entry.
- **Cause.** The policy was compared with the entry whose name, a time, sorted last.
- **Fix.** Each entry's name follows the previous one.
- **Tests.** `test_every_policy_edit_has_an_entry_after_the_clock_has_stepped_back` in `tests/site/governance/test_audit_log.py`.
- **Cost.** None.
