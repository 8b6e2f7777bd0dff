# A backup replaced the only file with an atlas or its alignment

- **Found by** a reading of the code.
- **Symptom.** After both copies of an atlas's part, an alignment or a filter's selection were deleted, the next backup replaced
  the one that had them.
- **Cause.** The comparison of two backups had no rule for those kinds.
- **Fix.** They count as lost unless the atlas was cancelled or removed, or the run was removed.
- **Tests.** `test_deleted_file_of_an_atlas_replaces_nothing` in `tests/deploy/test_backup_losses.py`.
- **Cost.** None.
