# A restore forgets a surviving mirror that has a relative path

**Kind:** LEAK.

**Promise.** If "`node.toml` or a restore names another directory, and the former one holds files", the site and its commands
exit with 3 (`docs/recovery.md`).

**Steps.** Set `mirror_directory = "../north-mirror"`, and take a backup. Lose the node directory, and restore it at the same
path with another `--mirror`. Withdraw a donor. The command exits with 0 and does not name the former mirror, which still has the
donor's raw values.

**Cause.** `_record_original_directories` in `deploy/backup.py` skips every path that is not absolute. `_select_directory`
resolves the same setting against the node directory, and finds that it lies outside.

**Control.** With the absolute path, `restore` warns and the withdrawal exits with 3.
