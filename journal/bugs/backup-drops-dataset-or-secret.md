# `backup` replaced the last archive with a dataset or with the original secret

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a restore, a run's dataset had no registration. Once its copies were lost, a backup without it
  replaced the one that had it. The same followed an overwritten secret.
- **Cause.** Only registered datasets were verified, and the secret was compared by name.
- **Fix.** A missing dataset of any run with a commit is a loss, and so is a secret with another checksum.
- **Test.** `test_deleted_dataset_of_a_run_replaces_nothing_even_if_it_is_unregistered` and
  `test_replaced_secret_replaces_nothing` in `tests/deploy/test_backup_losses.py`.
