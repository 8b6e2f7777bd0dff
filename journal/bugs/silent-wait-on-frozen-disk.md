# `backup` and `site export` waited on a frozen disk without a message

- **Found by** an independent test of statuses, with `fsfreeze`.
- **Symptom.** Neither command had printed anything after 35 s.
- **Cause.** A write blocks until the volume is thawed, and nothing watched the command.
- **Fix.** A thread warns once if the process uses almost no CPU time for 30 s. The command completes after the thaw.
  The probe of `check` was rejected: its own write would block the exit of a command that only reads that disk.
- **Test.** `tests/cli/test_stall_warning.py`. On a frozen ext4 volume, both commands warned, and succeeded after the thaw.
