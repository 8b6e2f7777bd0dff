# Child processes executed scripts in the working directory

- **Found by** an independent test of the commands' outputs.
- **Symptom.** With a `select.py` in the working directory, `run report` executed it silently, and `match` failed.
- **Cause.** `python -m` puts the working directory first on the module path. The watcher of a temporary directory and the
  nodes of a local cluster started that way.
- **Fix.** Both pass `-P`, as the sites' workers do. An independent test of the clients then found that `cluster up` reused
  the command in an existing `cluster.json`, with the old interpreter and without `-P`. The command is now built at each load.
- **Test.** `tests/deploy/test_working_directory.py`.
