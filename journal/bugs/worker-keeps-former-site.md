# A worker that the inventory had moved still served its first site

- **Found by** an independent test of operations.
- **Symptom.** After a corrected `site`, the first site sent its cells to the other's machine.
- **Cause.** `cluster deploy` kept a worker's keys whichever site they were paired with.
- **Fix.** It revokes every generated pair that the inventory lacks, and creates a new one.
- **Tests.** `test_worker_that_moves_to_another_site_gets_new_keys` in `tests/deploy/test_deployment.py`.
- **Cost.** None.
