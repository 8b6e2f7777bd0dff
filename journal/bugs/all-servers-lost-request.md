# Servers that had all lost a request answered without it

- **Found by** a review of the documented limits.
- **Symptom.** A cancelled run was reported as queued while the site that held the cancellation was down.
- **Cause.** Once all servers answered, their word counted.
- **Fix.** Each must have pulled both sites since its start; see [the levels](../catch-up-levels.md).
- **Test.** `test_run_is_unknown_only_once_every_site_has_reported_or_is_retired` in
  `tests/simulator/cluster/test_catch_up.py`.
