# A restore kept a withdrawn person's other specimens

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** The withdrawal had covered two ids of a dataset by specimen, and the named dataset was then removed. After a restore,
the site erased only one id.

**Cause.** A dataset had one token, which resolves to one id. The site also searched all datasets from that id, which can erase
another member of a pool.

**Fix.** Each id has its own tombstone and token. A token also tells the site whether the steward named that id, and only then
starts a search.
The removal of a dataset is repeated only after its withdrawals, whose tokens need it.

**Test.** `tests/site/governance/test_repeated_withdrawals.py`.

**Cost.** Servers see how many ids were withdrawn from a dataset.
