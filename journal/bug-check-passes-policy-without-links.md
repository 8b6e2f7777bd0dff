# `check` passed a policy that allows no link

- **Found by** a test of the documented commands.
- **Symptom.** With `linkable_features = ["*"]` and no `released_genes` at an RNA site, every run was refused, but
  `check` passed.
- **Cause.** It tested that the list is not empty, not what the list selects.
- **Fix.** It applies the list to each published dataset's features.
- **Test.** `test_check_fails_a_policy_that_allows_no_link` in `tests/deploy/test_backup_losses.py`.
