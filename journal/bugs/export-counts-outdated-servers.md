# Outdated servers vouched for a snapshot's export

- **Found by** an independent test of requests under faults.
- **Symptom.** A site's snapshot exported a withdrawn donor's cells, or a removed run, because two servers that lacked
  the erasure had answered.
- **Cause.** An export counted replies, not servers that had caught up, and needed no copy of the run's record. Sites
  whose servers' directories were beside their own were exempt altogether.
- **Fix.** `ExportGate` needs the read quorums of the site's withdrawals, of each run and of the run's atlas. A local
  cluster is exempt only while all its servers are stopped.
- **Tests.** `test_outdated_servers_do_not_vouch_for_a_snapshot` in `tests/simulator/cluster/test_atlas_gates.py`.
  `tests/site/governance/test_export_table.py` has a case for each export and each quorum.
- **Cost.** More exports need `--offline`; see [the gates](../gates.md#costs).
