# A request during a change of servers raised `KeyError`

- **Found by** an independent test of requests under faults.
- **Symptom.** Six atlas requests failed with a traceback. The same call in the replication loop would have ended the
  server.
- **Cause.** `refresh_index` emptied the index and then awaited, while requests read it without the lock.
- **Fix.** The new index replaces the old one when it is complete, and a version that has vanished with the ledger
  raises `UnavailableError`.
- **Tests.** `test_request_during_a_reload_of_the_index_finds_its_atlas` in
  `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** None.
