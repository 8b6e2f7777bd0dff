# `backup` kept an outdated file for losses that it did not hold

- **Found by** independent tests of the site's disks and of restores.
- **Symptom.** After one failed flush during a backup, or after a restore that lacked a later release, every backup to that file
  exited with 2.
- **Cause.** A frame in the earlier backup's log counted as committed, and any new loss of a run as a loss of that file's content.
- **Fix.** Entries that only the earlier backup's log has are added to the site's audit log, which may list a message that never
  left. Storing the lines of every failed commit was rejected, because they would accumulate on a full disk. A run's loss keeps
  the file only if that has a release or a result which the site lacks.
- **Tests.** `test_audit_entry_that_only_the_previous_backup_has_logged_is_kept` in `tests/site/daemon/test_logged_state.py`, and
  `test_loss_that_the_previous_backup_shares_does_not_keep_it` in `tests/deploy/test_backup_losses.py`.
- **Cost.** None.
