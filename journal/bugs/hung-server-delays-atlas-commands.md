# Atlas commands waited for a hung server in every request

- **Found by** a review of the waits for slow servers.
- **Symptom.** A command took a second longer for each of its requests. With decisions, that would have been over 10 s.
- **Cause.** Each request granted every server the same time after a quorum had replied.
- **Fix.** While a server has not answered an abandoned request, it is asked only if the others do not suffice.
- **Tests.** `test_command_waits_for_a_hung_server_once` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** The skipped server learns of a write from the sites.
