# A server with a read-only disk kept a replay that it could not start

- **Found by** an independent test of disk and clock faults.
- **Symptom.** No replay within six round deadlines.
- **Cause.** Only a failed write of records made a server give up its runs, and this one failed to read.
- **Fix.** After such a read it attempts a write.
- **Test.** `test_server_whose_ledger_has_failed_leaves_a_replay_to_the_others_and_can_be_removed` in
  `tests/simulator/cluster/test_catch_up.py`.
