# A dataset got the rules of another name

**Found by** an independent test of the clients. `[dataset.restricted]` released no gene, yet a run on it did, because
an older published name had the same digest.

**Cause.** The rules were those of the oldest published name of the digest.

**Fix.** They are those of the request's name. Only a request of release 0.1.0, which has no names, gets the oldest
published one.

**Test.** `test_each_name_has_its_own_rules` in `tests/site/daemon/test_dataset_identity.py`.
