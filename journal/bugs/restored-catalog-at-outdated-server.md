# A restored site published its old catalog to a server that had missed an edit

- **Found by** an independent test of the fixes of restores.
- **Symptom.** A dataset that had been made private was listed while the site reached only that server.
- **Cause.** One server's restrictions sufficed for a catalog.
- **Fix.** A restored site publishes once the servers that it has pulled intersect every majority. While a site catches
  up, an overview shows the catalog with the highest version.
- **Test.** `tests/simulator/cluster/test_restored_catalog.py`.
- **Failed attempt.** Reporting no status until then hid the reason for the wait, and the tests of restores hung.
- **Second fix.** That server still called its own old catalog current, so a client asked no other. It now does so only once
  the site has sent one on its present connection; until then, a plan is made as for an absent site.
- **Limits.** A site cannot tell a volume snapshot from its own disk. It then lists the dataset, but sends none of its data.
