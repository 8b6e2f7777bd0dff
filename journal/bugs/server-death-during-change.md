# One server's death during a change of servers stopped its runs

- **Found by** an independent test of the two levels.
- **Symptom.** No run ended, and statuses exited with 3.
- **Cause.** Each membership reset the levels of all nodes, like a restart of both sites.
- **Fix.** A site keeps its levels: it has regained what it had lost, and a change moves none of its records.
- **Test.** `test_runs_go_on_if_a_server_dies_before_the_sites_have_pulled_it_after_a_change` in
  `tests/simulator/cluster/test_membership.py`.
