# An invalid host of a worker stopped a withdrawal before its successor

- **Found by** an independent test of guards.
- **Symptom.** With `--host a..b`, `check` and `site withdraw` ended in a traceback.
- **Cause.** The IDNA encoding raises `UnicodeError`, which nothing caught, and the probe preceded the successors.
- **Fix.** `WorkerConfig` validates its hosts, the probe comes last, and a supervisor logs every exception.
- **Tests.** `test_worker_with_an_invalid_host_is_refused` in `tests/deploy/test_deployment.py`.
- **Cost.** None.
