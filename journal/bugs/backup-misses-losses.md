# `backup` missed several kinds of loss

- **Found by** an independent test of restores.
- **Symptom.** After a rollback, a new backup replaced the one with the only copy of three audit entries. A site whose
  result was deleted from both disks wrote a new file with exit code 0. Deleted filters went unnoticed too, as did a
  lost registration beside a removed one.
- **Cause.** Backups were compared by file names, and only files that still existed were verified.
- **Fix.** The entries of changed audit segments are compared. Results and releases are compared with the run records,
  by the function that `check` uses. A missing registration or filter is excused only by the erasure of its own dataset.
- **Test.** The first four tests of `tests/deploy/test_backup_losses.py`.
- **Cost.** A backup reads the headers of all releases once more.
- **A fault of this fix,** from its independent test: a corrupt segment in the earlier backup gave a traceback. It is now
  named; see `tests/deploy/test_restored_copies.py`.
