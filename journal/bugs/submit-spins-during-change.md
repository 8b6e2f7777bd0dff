# A submit never returned while a server's removal was incomplete

- **Found by** an independent test of changes of servers.
- **Symptom.** The server had been down at the start of the change, and had returned. A client that asked it first hung.
- **Cause.** The client drew run ids until that server was a holder, which a lost server never is.
- **Fix.** It draws only for a live server.
- **Test.** `test_run_is_planned_from_a_server_that_returns_during_its_removal` in `tests/simulator/cluster/test_membership.py`.
