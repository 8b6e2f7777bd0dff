# A site created a second secret after a restore from before its upgrade

- **Found by** an independent test of the operator's tools.
- **Symptom.** The same cells left under a second draw of the noise, and an earlier run could not be replayed.
- **Cause.** A missing fingerprint was taken for a site that never had a secret.
- **Fix.** No secret is created while the site has a run with a commit, of an algorithm version with secrets, on a
  dataset that it does not know. A restored site has those records before it may prepare.
- **Test.** `test_site_that_has_lost_its_catalog_creates_no_second_secret` in `tests/deploy/test_restored_copies.py`.
