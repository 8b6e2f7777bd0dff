# One wrong clock made retention delete new results

- **Found by** independent tests of operations and of the site's disks.
- **Symptom.** With `retention_days = 30`, a site whose clock was 31 days ahead, or a server whose clock had been 40 days behind,
  removed a run that was minutes old.
- **Cause.** The age was the site's time minus a server's.
- **Fix.** Each end of the period needs two clocks; see [the design](../retention.md#clocks).
- **Tests.** `test_no_single_wrong_clock_expires_a_run` and `test_superseded_dataset_goes_at_its_second_pass_without_a_run` in
  `tests/site/governance/test_retention.py`.
- **Cost.** A server's `Page` has the new field `clock_time`. Nothing expires while no upgraded server is connected, and a restore
  starts the period again.
