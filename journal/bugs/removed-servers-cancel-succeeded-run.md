# Removed servers cancelled a succeeded run

- **Found by** an independent test of changes of servers.
- **Symptom.** A client with the old list was told `queued` and then `cancelled`.
- **Cause.** Three removed servers that started again were all servers to that client.
- **Fix.** No site reaches them, so they stay at level 0; see [the levels](../catch-up-levels.md).
- **Test.** `test_removed_servers_neither_report_nor_cancel_a_run` in `tests/simulator/cluster/test_membership.py`.
