# A server from a volume snapshot counted for quorums

- **Found by** a review of the documented limits.
- **Symptom.** `run list` showed a removed run.
- **Cause.** A snapshot keeps the stamp that certified the disk.
- **Fix.** Every start resets [the levels](../catch-up-levels.md).
- **Test.** `revert_the_confirming_server` and `revert_a_site_and_the_server` in
  `tests/simulator/cluster/test_safeguards.py`. The first reproduction confirmed its write with two servers and one
  site, which no longer suffices; its port uses one server and both sites.
