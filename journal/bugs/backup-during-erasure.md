# `backup` and `check` reported a lost dataset during its removal or a withdrawal

- **Found by** a review of the backup after a failed fault check.
- **Symptom.** At an intact site, `backup` exited with 1 or 2, and `check` and `site datasets` advised a restore.
- **Cause.** They list the datasets and then read them without a lock. A removal deletes the files meanwhile, and a
  withdrawal renames their directory before the redacted copies exist.
- **Options.** Holding `lock_datasets` would make `check` wait for a whole backup, and would not cover a killed withdrawal.
- **Fix.** Damage counts only if the dataset is still registered, has the same directory, and awaited no redaction.
  `backup` completes the erasures again after its verification, and `check` names the incomplete withdrawal.
- **Test.** `tests/deploy/test_concurrent_erasures.py`.

An independent test with a slow `site remove-dataset` then got the advice to restore `catalog/`: the files of a removed dataset,
or of one prepared during the check, counted as unregistered. Only if there are such files, the listing now takes
`lock_datasets` and reads the catalog again. It reports the files of a killed removal as an incomplete removal.
