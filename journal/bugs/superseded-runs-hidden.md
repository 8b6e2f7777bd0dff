# Listed researchers lost the runs of a superseded dataset

**Found by** an independent test of access rules. After a withdrawal, a colleague saw neither the run nor its notice.

**Cause.** The catalog had only current digests.

**Fix.** It also lists each published name's earlier digests, for visibility only.

**Test.** The last test of `tests/site/daemon/test_dataset_identity.py`.
