# An emptied or restored node counted for a status

- **Found by** three independent tests, of the core, the requests and restores.
- **Symptom.** A succeeded or cancelled run was `queued` again.
- **Cause.** For an unsettled record, a site counted before it had caught up, and made the server count too.
- **Fix.** Each reply carries the node's level; see [the levels](../catch-up-levels.md).
- **Test.** `revert_a_confirming_site` and `empty_a_confirming_site` in `tests/simulator/cluster/test_safeguards.py`.
  The first reproduction confirmed its write with two servers and one site, which no longer suffices; its port uses one
  server and both sites.
