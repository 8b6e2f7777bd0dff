# A copy of generated files admitted a revoked worker again

- **Found by** an independent test of operations.
- **Symptom.** After `site remove-worker`, `cluster deploy` and the documented copy, the site dialled the worker with its old
  keys.
- **Cause.** The revocation only deleted files, and `cluster deploy` never dropped a worker.
- **Fix.** `removed-workers/` has a file for each revoked key pair, and backups include it. `cluster deploy` revokes the workers
  that its inventory lacks.
- **Tests.** `test_copy_of_generated_files_admits_no_revoked_worker` in `tests/deploy/test_deployment.py`.
- **Cost.** None.
