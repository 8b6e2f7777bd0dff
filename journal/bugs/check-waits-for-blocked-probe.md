# `check` did not exit after its disk probe had timed out

- **Found by** an independent review of `check`.
- **Symptom.** With a blocked probe, the process never exited.
- **Cause.** An executor's thread is joined at exit, and the later checks use the same disk without a timeout.
- **Fix.** The probe runs in a daemon thread, and its timeout ends the diagnosis.
- **Test.** `test_check_exits_while_its_probe_is_blocked` in `tests/deploy/test_storage_check.py`.
- **Limit.** A thread in an uninterruptible system call still delays the exit. No frozen file system was tested.
