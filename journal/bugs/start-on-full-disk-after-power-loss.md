# A node exited on a full disk after a power loss

- **Found by** the `volumes` cluster of `make faults`, with seed 3.
- **Symptom.** A server or site exited at its start with "No space left on device", instead of waiting for space.
- **Cause.** The process id in `service.lock` was never flushed. The power loss left an empty file, so writing the next id
  needed a new block.
- **Fix.** The id is flushed, and a failure to write it is ignored.
- **Test.** `tests/storage/test_node_lock.py`, and the fault `restart-with-full-volume`.
