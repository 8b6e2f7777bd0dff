# Copying a repeated deployment undid a revocation

**Found by** an independent test of the operator's tools. After a site was added and the server's directory was copied
to its host again, a revoked site connected and completed a run. By the same cause, the copy replaced a renewed
certificate or a new key, and deleting `certificate.pem` had a revoked key certified again.

**Cause.** `cluster deploy` wrote the PEM files only once, and a node used whichever valid list lay in `crl.pem`.

**Fix.** Each deployment writes the current list and the key's latest certificate, and deletes a replaced key. That
alone would not cover a copy without a deployment, and a set in memory would not survive a restart. A node therefore
also keeps every list under a name made from its digest, and applies all of them.

**Test.** `tests/deploy/test_redeployment.py` and `tests/transport/test_revocations.py`.

**Cost.** One small file for each list. A node restored from a backup still has only the backup's lists, because nodes
do not exchange them.
