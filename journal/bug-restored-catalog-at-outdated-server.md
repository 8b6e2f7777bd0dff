# A restored site published its old catalog to a server that had missed an edit

- **Found by** an independent test of the fixes of restores.
- **Symptom.** A dataset that had been made private was listed while the site reached only that server.
- **Cause.** One server's restrictions sufficed for a catalog.
- **Fix.** A restored site publishes once the servers that it has pulled intersect every majority.
- **Test.** `tests/simulator/cluster/test_restored_catalog.py`.
  The finder's script now waits for the connection in the site's log instead of an overview.
- **Cost.** Until then it counts as unreachable, because clients take a connected site's stored catalog for current.
- **Limit.** A site cannot tell a volume snapshot from its own disk. It then lists the dataset, but sends none of its data.
