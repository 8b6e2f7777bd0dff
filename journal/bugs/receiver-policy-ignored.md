# A site accepted releases that its policy forbade

**Found by** an independent test of access rules. An excluded researcher and partner added columns to the site's export.

**Cause.** Only the sender read its policy.

**Fix.** The receiver checks the dataset, the researcher and the partner before it issues a key and before it stores.

**Test.** `test_receiver_applies_its_policy` in `tests/site/daemon/test_dataset_identity.py`.
