# A repeated transfer delivered the labels from before a correction

**Found by** an independent test of the clients. After Ctrl-C and a correction of the column, the repeated command
confirmed the old labels.

**Cause.** The abandoned job's result was kept for 60 s, and an equal request collected it.

**Fix.** The worker reports the state of the source from before its read, and `poll_job` discards a result whose state
is outdated. The state is compared at collection and is not part of the job's key, so polls do not each block a thread
on an unresponsive file system.

**Test.** `test_abandoned_transfer_does_not_answer_one_after_a_correction` in
`tests/site/daemon/test_source_changes.py`.
