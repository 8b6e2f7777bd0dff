# Deployed servers hid runs until the change

- **Found by** an independent test of the servers' core.
- **Symptom.** `run list` showed 14 of 24 runs with exit code 0, and `run status` called the others unknown.
- **Cause.** The client placed runs by its redeployed `node.toml`, and the empty new servers counted as caught up.
- **Fix.** A deployment keeps the list. A server that no site has reached denies no run, and a client whose list differs
  from the sites' gets exit code 3.
- **Test.** `test_client_that_lists_further_servers_denies_no_run` in `tests/simulator/cluster/test_membership.py`. The
  ported reproduction reads the new servers' start from their logs.
