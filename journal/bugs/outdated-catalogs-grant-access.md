# Outdated catalogs showed what a policy had hidden

- **Found by** an independent test of requests, and one of the guards.
- **Symptom.** After a researcher's removal had reached one server, and that server and the site had stopped, the two
  other servers showed a colleague's run and report. A site with a full disk kept its datasets listed to a removed
  researcher.
- **Cause.** No quorum stores a catalog, but any received one was trusted. The site's report that its catalog is outdated
  was held in memory, and only some readers looked at it.
- **Fix.** A reply names the catalogs that their sites have not confirmed after the request. For those, the client needs
  every server of the run, and none with a newer version; this applies to statuses, records, lists, datasets, plans and the dashboard.
  The server checks visibility again after its wait. The mark of an outdated catalog is stored with the catalog, and an
  atlas is not planned while a site that it can
  select has it. A server that has lost a site's catalog counts as having answered.
- **Tests.** The last three tests of `tests/simulator/cluster/test_shared_runs.py`.
- **Cost.** While a site and a server are both absent, other researchers' runs with that site, all reports of its runs and
  its datasets are unavailable. The status of one's own runs is not affected. Storing each edit at a majority would avoid
  that, but an edit must apply at once, also at a site that reaches one server.
