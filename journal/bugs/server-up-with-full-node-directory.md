# `cluster servers` listed a server as up that could not store a withdrawal

- **Found by** an independent test of statuses, with the node directory on a full disk and the ledger on another.
- **Symptom.** `site withdraw` exited with 3 and the site's runs waited, but the only server was `up`.
- **Cause.** Before its reply, the server tested only its ledger. To hand over its records, it needs both copies of the keys.
- **Fix.** It completes both copies first, as a handover does. It is `down` while one lacks a key and cannot be written, and
  `change-servers` names that cause before it changes anything. Until a write has failed, a server with a full disk is `up`.
- **Test.** `test_server_is_down_while_its_node_directory_cannot_store_a_key` in `tests/simulator/cluster/test_reported_causes.py`.
