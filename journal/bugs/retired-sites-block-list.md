# With retired sites, a list needed every server

- **Found by** an independent test of the two levels.
- **Symptom.** `run list` exited with 3 while one server was down.
- **Cause.** Without all servers, each pair of sites needed one that had just replied.
- **Fix.** Every write of a retired site's run goes to all servers, so one server at level 2 suffices.
- **Test.** `test_list_with_retired_sites_needs_no_absent_server` in `tests/simulator/cluster/test_catch_up.py`.
