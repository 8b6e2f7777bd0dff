# An interrupted replacement of servers stalled runs

- **Found by** an independent test of changes of servers.
- **Symptom.** Runs stayed queued with every node up.
- **Cause.** Only a server in both the old and the new group could drive a run, and there was none.
- **Fix.** Any holder drives it. The restriction protected cancellations that no site held, which no longer exist.
- **Test.** `test_runs_go_on_during_the_interrupted_replacement_of_the_only_server` in
  `tests/simulator/cluster/test_membership.py`.
