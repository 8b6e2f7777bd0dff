# A passing read error ended a run or the catalog updates

**Found by** independent tests of disk faults. A full temporary disk refused a filtered run for good. After one second
of EIO, a site ignored all later preparations.

**Cause.** Every `OSError` of a source or of the policy counted as invalid input, and the thread that follows the
catalog called `stat` outside its handler.

**Fix.** Transient errors answer `unavailable`, which pauses the run. A failed `stat` counts as a change.

**Test.** `test_read_error_of_the_policy_does_not_end_a_run` in `tests/site/daemon/test_dataset_identity.py`; the last
two tests of `tests/site/daemon/test_source_changes.py`.
