# A server with a failed data volume could not be removed

- **Found by** an independent test of disk and clock faults.
- **Symptom.** Every `change-servers --remove` exited with 3.
- **Cause.** It could store the membership, so its ledger had to be copied.
- **Fix.** A server that cannot read its ledger counts as one that does not answer.
- **Test.** `test_server_whose_ledger_has_failed_leaves_a_replay_to_the_others_and_can_be_removed` in
  `tests/simulator/cluster/test_catch_up.py`.
