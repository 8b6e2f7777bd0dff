# `restore` accepted another site's mirror

- **Found by** an independent test of the operator's tools.
- **Symptom.** The restored site's tombstones went into its partner's mirror, and the partner deleted both copies of a
  result.
- **Cause.** Any common file name identified the mirror, but partners share the names of the secret and of run records.
- **Fix.** The mirror's secret must have the backup's fingerprint. If either is missing, the two must share an audit
  segment or a dataset.
- **Test.** `test_restore_accepts_only_the_sites_own_mirror` in `tests/deploy/test_backup_losses.py`.
