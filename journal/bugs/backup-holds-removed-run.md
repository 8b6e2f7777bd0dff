# With a failed disk, a backup held a removed run

- **Found by** an independent test of [the backup of one disk](unreadable-disk.md).
- **Symptom.** It had the result of a run that its researcher had removed before.
- **Cause.** The site could not write its tombstone file, and the backup looked only for those.
- **Fix.** A backup omits the files of each run whose record has a removal.
- **Test.** `test_backup_omits_a_run_that_its_researcher_has_removed` in `tests/site/storage/test_unreadable_disk.py`.
