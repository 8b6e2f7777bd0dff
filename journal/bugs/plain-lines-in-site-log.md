# A site's log had lines that were not JSON

- **Found by** an independent test of daily use.
- **Symptom.** The only line that named a changed source had no time, level or node.
- **Cause.** A local worker used `print`, and had no log handler.
- **Fix.** Local workers log like their site, and a lint rule forbids `print` outside `cli`.
- **Tests.** `test_release_job_without_memory_is_unavailable_and_logs_the_limit` in `tests/storage/test_limits.py`.
- **Cost.** None.
