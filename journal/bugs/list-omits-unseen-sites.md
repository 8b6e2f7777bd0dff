# A list omitted the runs of sites that its server had never seen

- **Found by** an independent test of the servers' core.
- **Symptom.** 1 of 2 runs was listed, with exit code 0.
- **Cause.** Only sites with a catalog at an answering server needed witnesses.
- **Fix.** All of `sites` do, and the sites pass on the names that other servers know.
- **Test.** `test_list_waits_for_sites_that_the_answering_server_has_never_seen` in
  `tests/simulator/cluster/test_catch_up.py`. In the ported reproduction, the second run is confirmed but cannot start.
