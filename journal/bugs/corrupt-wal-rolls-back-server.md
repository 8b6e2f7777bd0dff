# One corrupt byte of the write-ahead log rolled a server back unnoticed

- **Found by** an independent test of the servers' core.
- **Symptom.** `run list` showed a removed run.
- **Cause.** SQLite takes a frame with a wrong checksum for the end of the log, and the stamp stayed valid.
- **Fix.** That is a snapshot, which [the levels](../catch-up-levels.md) tolerate.
- **Test.** `revert_the_confirming_server` in `tests/simulator/cluster/test_safeguards.py`. The first reproduction
  confirmed its write with two servers and one site, which no longer suffices; its port uses one server and both sites.
