# Atlas commands waited for a hung server in every request

- **Found by** a review of the waits for slow servers.
- **Symptom.** A command took a second longer for each of its requests, and 4 s longer to read the catalogs. With decisions, that
  would have been over 14 s.
- **Cause.** Each request granted every server the same time after a quorum had replied, and the catalogs were read from all servers.
- **Fix.** While a server has not answered an abandoned request, it is asked only if the others do not suffice. The catalogs need no
  overdue server if most have answered and reach every site. `cluster servers` keeps its 4 s, because a shorter timeout would call a
  slow server down.
- **Tests.** `test_command_waits_for_a_hung_server_once` in `tests/simulator/cluster/test_atlas_decisions.py`, and
  `test_catalogs_wait_for_a_hung_server_only_if_a_site_is_absent` in `tests/simulator/cluster/test_slow_servers.py`.
- **Cost.** The skipped server learns of a write from the sites.
