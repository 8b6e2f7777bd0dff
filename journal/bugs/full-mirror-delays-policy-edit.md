# With a full mirror, a researcher whom the policy no longer listed kept reading runs

- **Found by** an independent test of the servers.
- **Symptom.** `run list`, `status` and `report` showed the runs of others until the mirror had space.
- **Cause.** No catalog leaves a site without an audit entry, and the servers took the connected site's last one for current.
- **Fix.** The site's status says that it cannot publish a change. The servers then refuse what depends on its catalog.
- **First attempt.** It compared with the last catalog that all servers had got. A second independent test showed that this missed an
  edit after a restart, and the reversal of one that some servers had got. Any change now counts until all have it.
- **Rejected.** An empty catalog without an audit entry would break the log's promise, and refuse every submit as forbidden.
- **Test.** `test_catalog_does_not_count_while_its_site_cannot_publish_an_edit` in `tests/simulator/cluster/test_shared_runs.py`.
- **Cost.** Until there is space, every list and the reports of that site's runs exit with 3.
- **Limit.** A site that starts on a full disk cannot tell whether its catalog has changed. The servers then keep the last one,
  as they do while it is stopped.
