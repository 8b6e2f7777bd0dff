# `check` called a deleted secret and audit log intact

- **Found by** an independent test of the operator's tools.
- **Symptom.** It exited with 0 after every copy had been deleted.
- **Cause.** It verified only the files that exist.
- **Fix.** The secret's fingerprint and a committed round show that these files must exist.
- **Test.** `test_check_names_a_store_without_any_copy` in `tests/deploy/test_backup_losses.py`.
