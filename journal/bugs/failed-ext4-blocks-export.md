# With a failed ext4 volume, commands did not read the other disk

- **Found by** an independent test of the site's disks.
- **Symptom.** Exports exited with 1, and reports and backups with 3.
- **Cause.** The probe accepted a directory that the kernel had cached. The reads of a marker, the ledger and a checkpoint had no
  fallback.
- **Fix.** The probe opens a file, and each of those reads uses the other copy after an error.
- **Tests.** `test_export_and_backup_survive_files_that_fail_in_readable_directories` in
  `tests/site/storage/test_unreadable_disk.py`.
- **Cost.** None.
