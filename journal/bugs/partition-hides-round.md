# Across a partition, a status lacked a reported round or notice

- **Found by** the cluster simulator.
- **Symptom.** One server and one site reported a round or a notice, and the other site and servers then did not.
- **Cause.** Both sides were read quorums. Those intersect every write quorum but not each other, and a commit or a
  notice was reported before it had a write quorum.
- **Fix.** A status or list also needs both sites or most of the run's servers, and the client verifies that such a set
  holds what it reports. The owner omits its last commit until both sites have it, and says so. A server that has learned
  the commit from a site reports it, because it is the second server to hold it. A list reads the status of each run for
  which its replies cannot decide this.
- **Tests.** `test_reported_progress_shows_on_the_other_side_of_a_partition` and
  `test_owner_reports_the_round_that_another_server_has_reported` in `tests/simulator/cluster/test_catch_up.py`. The
  simulator's checker no longer allows one missing round, and checks notices.
- **Cost.** No status or list while a site and half or more of the run's servers are absent.
- **Open.** If the only node that two such sets share loses its disk in between, the second can still lack the round or
  notice until the partition ends (`test_reported_round_survives_a_partition_and_a_reverted_server`). Counting only nodes
  at level 2 would close that. But no node can tell a reverted disk from a restart, so with one server down, two ordinary
  restarts would leave runs that compute and cannot be read. Requiring a write quorum would refuse the status of every
  paused run while one server is down.
- **Also open.** A steward's removal or withdrawal gets its notice only from the serving site, so a stopped site delays it
  (`test_status_shows_the_confirmed_removal_of_a_stopped_site`). Deriving it from the servers' keys has not been tried; with
  more than three servers, those are not on the run's servers.
- **Both closed in 0.5.0,** by [the rule for statuses](../status-quorum.md) and [publication by the serving site](../publication.md).
