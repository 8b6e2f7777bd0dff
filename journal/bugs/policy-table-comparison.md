# Two tables of unknown datasets were judged wrongly

- **Found by** an independent test of the operator's procedures, in the fix of [misspelt tables](misspelt-policy-table.md).
- **Symptom.** A table with `researchers = ["*"]` for a future dataset made the policy invalid. A misspelt table with a longer
  `retention_days` stayed valid, so the runs that it should keep could expire.
- **Cause.** Lists were compared as sets, without the wildcard. Only a shorter period counted as a protection.
- **Fix.** The comparison applies the wildcard, and any other period needs a known name.
- **Test.** `test_table_of_an_unknown_dataset_may_widen_access_but_not_change_the_retention`.
- **Cost.** None.
