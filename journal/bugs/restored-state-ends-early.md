# A restored site left its restored state before it had the run records

- **Found by** an independent check of recorded requests and an independent test of restores and upgrades.
- **Symptom.** It exported a removed run without a warning.
- **Cause.** The restore's anchor was deleted once two servers had sent the withdrawals.
- **Fix.** It stays until the site has also pulled every server and applied the records.
- **Test.** `test_restored_site_stays_restored_until_it_has_pulled_every_server` in `tests/server/test_catch_up.py`.
