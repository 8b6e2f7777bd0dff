# `check` passed a policy that allows no link

- **Found by** a test of the documented commands.
- **Symptom.** With `linkable_features = ["*"]` and no `released_genes` at an RNA site, `check` passed. Every run was
  refused in the name of the protein site.
- **Cause.** `check` tested that the list is not empty, not what it selects. The first site to count the links refuses,
  and cannot know whose policy removed them.
- **Fix.** `check` applies the list to each published dataset's features. The refusal names both sites' policies. `run
  submit` still accepts such a run.
- **Test.** `test_check_fails_a_policy_that_allows_no_link` in `tests/deploy/test_backup_losses.py`, and
  `tests/site/daemon/test_link_refusal.py`.
