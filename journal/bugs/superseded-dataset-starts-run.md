# A new run succeeded on a superseded dataset

**Found by** independent tests of access rules and of partitions. A server with an old catalog gave new runs the
lineages that the steward had corrected.

**Cause.** A site accepted every version of a published name.

**Fix.** A site refuses a superseded dataset unless the run has a commit or the site has admitted it, which it records
on both disks.

**Test.** `test_superseded_dataset_continues_its_runs_but_starts_none` in `tests/site/daemon/test_dataset_identity.py`.

**Cost.** Two empty files are written and deleted for each run.
