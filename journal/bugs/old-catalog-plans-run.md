# A server's old catalog selected a superseded dataset

- **Found by** an independent check of recorded requests and an independent test of the servers' core.
- **Symptom.** With one link cut, 19 of 72 runs used the superseded dataset, and a third of the submits on a new one
  failed.
- **Cause.** The client took the catalog of one random server.
- **Fix.** It asks until a site has just answered a server, and otherwise takes the highest catalog version.
- **Test.** `test_server_that_a_site_does_not_reach_applies_no_old_catalog` in `tests/server/test_catch_up.py`.
