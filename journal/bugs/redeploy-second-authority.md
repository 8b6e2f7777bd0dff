# A repeated deployment created a second CA

**Found by** an independent test of the operator's tools. With `authority/` moved off the machine, an added site got
another CA than the server.

**Cause.** A missing CA was taken for a first deployment.

**Fix.** The command stops before it writes anything if an existing directory's `ca.pem` is not that of `authority/`.

**Test.** `tests/deploy/test_redeployment.py`.
