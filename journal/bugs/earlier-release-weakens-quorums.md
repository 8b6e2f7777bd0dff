# Upgraded nodes missed a request that a client of 0.3.0 had confirmed

- **Found by** an independent test of upgrades.
- **Symptom.** After one lost disk during a partition, a list showed a removed run.
- **Cause.** That client accepts two servers and one site, which is no write quorum. Also, a site of 0.3.0 kept its level
  after it had restarted with an empty disk.
- **Fix.** With three servers, such a client is not told of a single site, so it needs all servers. Such a site counts only by
  the last page of its current connection.
- **Test.** `tests/simulator/cluster/test_mixed_releases.py`.
