# Killed commands left cell-level data or a key in temporary files

- **Found by** a review of the documented limits, and a fault run that killed a backup.
- **Symptom.** After SIGKILL, `match` and `fedmatch.match` left both datasets in `TMPDIR`, and `backup` left a ledger or
  a server's key beside its output.
- **Cause.** Only the killed process knew the paths.
- **Fix.** `storage/temporary.py`: a detached process waits for the owner's lock and then deletes the directory. After a
  power loss, the next such command in that parent directory deletes it. The latter alone would keep the data for ever
  if no command follows.
- **Test.** `tests/storage/test_temporary.py`, and `test_interrupted_command_leaves_no_process` in
  `tests/system/test_match.py`.
- **Cost.** One idle Python process while such a command runs.
