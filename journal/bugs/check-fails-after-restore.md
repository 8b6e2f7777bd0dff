# `check` failed after a restore with a newer mirror

- **Found by** an independent test of restores.
- **Symptom.** It reported missing or damaged files, and exited with 1.
- **Cause.** Whatever followed the backup had only the mirror's copy until the site served.
- **Fix.** `restore` ends with the repair of the mirrored files. It follows the check of a backup of format 1, which would
  take the repaired records for those of a surviving mirror.
- **Test.** `test_restore_copies_what_only_the_surviving_mirror_holds` in `tests/deploy/test_backup.py`.
- **Cost.** `restore` reads both copies of a site's files once more.
