# A failed `cluster up` stopped the running nodes

- **Found by** an independent test of the operator's tools.
- **Symptom.** One occupied port stopped the whole local cluster.
- **Cause.** The clean-up stopped all nodes.
- **Fix.** It stops those that were not running before.
- **Test.** `test_failed_start_leaves_the_running_nodes_alone` in `tests/deploy/test_shared_directories.py`.
