# `check` called a site with both copies on one disk ok

- **Found by** a review of the documented limits.
- **Symptom.** The default mirror lies beside the data. `check` mentioned that in a line that began with "ok".
- **Cause.** A finding could only be ok or failed.
- **Fix.** It is a line of its own that begins with `WARN`, and names the risk and the remedy. The exit code stays 0: a
  machine with one disk can do no better, and documented scripts depend on it.
- **Test.** `test_check_says_that_one_disk_holds_both_copies` in `tests/deploy/test_backup_losses.py`.
