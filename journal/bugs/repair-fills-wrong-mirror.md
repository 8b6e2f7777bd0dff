# `check` and `backup` filled a mirror that was configured by mistake

- **Found by** an independent test of the operator's procedures, in the fix of [former mirrors](former-mirror-keeps-data.md).
- **Symptom.** After `mirror_directory` had been reset, either command copied the cells and the secret there. Setting the
  directory back, as the error advised, then no longer started the site.
- **Cause.** Both repair missing copies, and went on although a former directory still held the site's files.
- **Fix.** `check` ends at that finding. `backup` skips its repairs, and records that the files are unverified.
- **Tests.** `test_backup_does_not_fill_a_mirror_that_is_configured_by_mistake`, and for `check`
  the script `journal/finds/procedures/check_fills_wrong_mirror.py`.
- **Cost.** `check` shows its later findings only once the directories are settled.
