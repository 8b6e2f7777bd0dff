# An unverified backup replaced the last intact copy of a result

- **Found by** an independent test of [the backup of one disk](unreadable-disk.md).
- **Symptom.** With a failed mirror and then a corrupt result, the second backup replaced the first.
- **Cause.** Both had the same text for their failed verification, so no loss was new.
- **Fix.** A backup whose verification fails replaces no file.
- **Test.** `test_unverified_backup_replaces_no_other` in `tests/site/storage/test_unreadable_disk.py`.
