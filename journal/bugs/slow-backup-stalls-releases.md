# A slow backup stalled filters and label transfers

- **Found by** an independent test under load.
- **Symptom.** With the backup's output on a frozen volume, a filtered run stayed queued.
- **Cause.** The backup and the writers of columns took the same exclusive lock.
- **Fix.** Both take it shared, and the writers exclude each other with a lock of their own.
- **Tests.** `test_backup_lets_a_release_store_its_columns` in `tests/deploy/test_backup_losses.py`.
- **Cost.** None.
