# A cancellation did not end the run of a silent or read-only site

- **Found by** an independent test of the servers' core and an independent test of disk and clock faults.
- **Symptom.** The run stayed `paused`.
- **Cause.** The client asked all servers to settle it only if the status already named an absent site.
- **Fix.** It does so whenever a site has not stored the cancellation.
- **Test.** `test_cancellation_ends_a_run_whose_site_has_just_gone_silent` and
  `test_cancellation_ends_runs_whose_site_cannot_write` in `tests/simulator/cluster/test_catch_up.py`.
