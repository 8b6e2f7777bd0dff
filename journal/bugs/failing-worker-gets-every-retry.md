# A failing worker got every retry

- **Found by** an independent test of remote workers.
- **Symptom.** A worker with too little memory paused the site's runs indefinitely.
- **Cause.** A call was repeated elsewhere only if its worker was lost or slow.
- **Fix.** A failed call goes to each other worker and then to the site's process. If one succeeds, the failed ones get no work
  for a minute.
- **Tests.** `test_run_leaves_the_workers_whose_calls_fail` in `tests/site/daemon/workers/test_model.py`.
- **Cost.** A call that fails everywhere is executed once in each worker.
