# A stopped release worker blocked a site's filters and releases

**Found by** an independent test with suspended processes. Runs stayed `queued`, and transfers never returned.

**Cause.** The worker had no timeout and held its queue.

**Fix.** A worker that uses no CPU time for the round deadline, at least 10 s, is killed, and its request is
`unavailable`. Silence would be the wrong criterion: opening a large source reports no progress.

**Test.** `test_stopped_worker_is_killed_and_frees_its_queue` in `tests/site/daemon/test_source_changes.py`.
