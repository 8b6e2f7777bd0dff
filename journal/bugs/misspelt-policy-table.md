# A misspelt table of the policy restricted nothing

- **Found by** an independent test of daily use.
- **Symptom.** With `[dataset.tumors]` for `tumours`, an excluded researcher's run succeeded, and `check` exited with 0.
- **Cause.** A table could have any name.
- **Fix.** A table that forbids anything must name a dataset that is prepared, removed or listed by name in `datasets`. Otherwise
  the policy is invalid. Refusing every unknown name was tried first: the archived sites share one policy, with a table that
  lowers a floor for only one of them.
- **Tests.** `test_table_of_an_unknown_name_forbids_everything` and the test before it in `tests/site/governance/test_policy.py`.
- **Cost.** A site with such a table sends nothing after its upgrade until the steward corrects it. A decision takes one `stat`
  for each table that `datasets` does not name.
