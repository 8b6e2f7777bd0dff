# Three failures of storage were left until a restart, or misreported

- **Found by** independent tests of the site's disks and of upgrades, each without a script.
- **Symptom.** A log segment whose deletion had failed stayed. A result whose two copies were deleted was replayed only after an
  export or a restart. After an import that had lacked space, a release said that the source had changed.
- **Cause.** No list had the segment or the result, and one message stood for every `InputError`.
- **Fix.** The deletion is repeated with the next applied segment, `check` requests the replay, and the message names the missing
  import.
- **Tests.** `test_segment_of_a_failed_commit_is_deleted_once_the_disk_allows_it` in `tests/site/daemon/test_logged_state.py`,
  `tests/deploy/test_lost_results.py` and `tests/site/daemon/workers/test_job_computation.py`.
- **Cost.** None.
