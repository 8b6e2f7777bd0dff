# One site's list of servers stalled the runs of other sites

- **Found by** an independent test of the servers' core.
- **Symptom.** 14 of 40 runs stayed queued and were missing from the list.
- **Cause.** Before the first signed membership, a server placed runs on the union of all sites' lists.
- **Fix.** It uses the list that most sites have. A site with another list counts for no quorum, and its runs say so.
  Storing the first reported list was rejected: one misconfigured site would then lock out all others.
- **Test.** `test_site_that_lists_further_servers_affects_no_other_sites_runs` in
  `tests/simulator/cluster/test_membership.py`.
