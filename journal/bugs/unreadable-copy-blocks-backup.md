# One unreadable copy prevented any backup

- **Found by** an independent test of [the backup of one disk](unreadable-disk.md).
- **Symptom.** `backup` failed with `EIO`. So did export if a failed disk's root was still cached, and `site runs`.
- **Cause.** Only the listing of the root was tested.
- **Fix.** A backup skips unreadable copies, which costs one more read of each file. A disk also counts as failed if no
  entry of its root can be opened, and `site runs` reads the other one.
- **Test.** `test_backup_has_the_readable_copy_of_a_file` in `tests/site/storage/test_unreadable_disk.py`.
- **Also** the secret's fingerprint, which has one copy. The backup names it as a loss; see `tests/deploy/test_backup_losses.py`.
