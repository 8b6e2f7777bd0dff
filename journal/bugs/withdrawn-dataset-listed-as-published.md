# A dataset without a successor was listed as published

Found by an independent test of withdrawals. `site withdraw` said that the dataset was no longer published, and
`site datasets` said that it was.

**Cause.** The listing read only the policy.

**Fix.** Its state is `withdrawn`. `check` still reports it.

**Test.** `tests/site/governance/test_retired_datasets.py`
