# One failed disk blocked export and backup

- **Found by** an independent reading of the storage code.
- **Symptom.** If the data disk or the mirror returned `EIO` for every access, both commands failed.
- **Cause.** Reads fell back to the other copy, but listings and `stat` calls raised.
- **Options.** Ignoring errors in each listing would also let an erasure skip a disk and report success.
- **Fix.** Only export, reports and backup replace a disk whose root cannot be listed by an empty directory, a state that
  the site already handles. The node directory has the first copy of every tombstone. A file that the other disk lacks is
  unavailable, not lost. The backup is not verified, so it exits with 1 and replaces no backup of both disks.
- **Test.** `tests/site/storage/test_unreadable_disk.py`.
