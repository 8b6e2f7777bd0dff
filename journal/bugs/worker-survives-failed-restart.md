# A worker whose restart failed kept a withdrawn donor

- **Found by** an independent test of remote workers.
- **Symptom.** With its interpreter gone, the worker stayed alive with the cells and answered the withdrawal's probe.
- **Cause.** The error of `execv` was suppressed, and the probe asked only for an answer.
- **Fix.** The process ends on every path. The probe asks which datasets it has read, and a withdrawal exits with 3 unless each
  worker has none of the donor's or refuses the connection.
- **Tests.** `test_worker_that_cannot_restart_ends` and the tests around it in `tests/site/daemon/workers/test_remote.py`.
- **Cost.** A withdrawal exits with 3 while a worker's machine is silent, until `site remove-worker`.
