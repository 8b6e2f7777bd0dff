# A server's old catalog showed hidden runs

- **Found by** an independent test of access rules.
- **Symptom.** A researcher whom a policy no longer listed saw four runs of another.
- **Cause.** The client took the union of the servers' lists.
- **Fix.** It filters them by the newest catalog, and a server shows others' runs only by catalogs received since its
  start.
- **Test.** `test_server_that_a_site_does_not_reach_applies_no_old_catalog` in `tests/server/test_catch_up.py`.
