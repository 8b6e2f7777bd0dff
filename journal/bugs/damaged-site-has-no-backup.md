# A site with a full mirror could not be backed up

- **Found by** an independent test of the operator's tools.
- **Symptom.** `backup` to a new file ended with the repair's error and wrote nothing, although the data directory held
  the last copy.
- **Cause.** An error of the repair that precedes a backup ended the command.
- **Fix.** The error counts as a loss: a new file is written and the command exits with 1, and an existing backup stays.
- **Test.** `test_site_that_cannot_repair_its_mirror_is_backed_up` in `tests/deploy/test_backup_losses.py`.
