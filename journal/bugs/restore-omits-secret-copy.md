# `check` reported damage right after a restore

- **Found by** an independent test of restores.
- **Symptom.** It exited with 1 and named `secrets/site`.
- **Cause.** A backup omits the node directory's copy of the secret, and only the site's start wrote it again.
- **Fix.** `restore` writes it.
- **Test.** `test_restored_site_has_every_copy` in `tests/deploy/test_restored_copies.py`.
