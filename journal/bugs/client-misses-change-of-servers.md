# A command never learned that its three servers had been removed

- **Found by** an independent test of requests under faults.
- **Symptom.** Atlas commands and run id prefixes exited with 3 and named only the removed servers, although another
  known server answered. A site's commands had the same gap.
- **Cause.** Only the requests about one run asked other servers when all holders failed.
- **Fix.** `ServerPool.fetch_membership` does that for all four callers.
- **Tests.** `test_command_learns_that_all_its_servers_have_been_removed` in
  `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** One more request when no holder answers.
