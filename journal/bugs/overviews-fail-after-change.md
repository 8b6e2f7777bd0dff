# `get_overviews` failed once after a change of servers

- **Found by** an independent test of the two levels.
- **Symptom.** It raised `the consortium's servers have changed`.
- **Cause.** It alone did not repeat its request with the new membership.
- **Fix.** It does.
- **Test.** `test_runs_go_on_if_a_server_dies_before_the_sites_have_pulled_it_after_a_change` in
  `tests/simulator/cluster/test_membership.py`.
