# `cluster up` on a copy started the original's nodes

- **Found by** an independent test of the operator's tools.
- **Symptom.** `run remove` on the copy deleted the original's result.
- **Cause.** `cluster.json` has absolute paths.
- **Fix.** An entry whose directory is not that of the opened cluster is rebuilt, without its process id.
- **Test.** `test_copy_of_a_cluster_has_its_own_nodes` in `tests/deploy/test_shared_directories.py`.
