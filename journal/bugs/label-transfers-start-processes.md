# An atlas started a process for most label transfers

- **Found by** an independent test of the limits.
- **Symptom.** For 6 by 6 datasets, a site started up to 25 workers, each for about 2 core-seconds.
- **Cause.** A job worker served one dataset, so that an erasure could end it, and only three stayed idle.
- **Fix.** A worker takes the jobs of any dataset, and the pool remembers which it has read. An erasure of any of them
  kills it, at once if it is idle or working on that dataset, and else after its job.
- **Tests.** `tests/site/daemon/workers/test_job_pool.py`.
- **Cost.** Freed memory of an erased dataset can outlast the erasure by one job.
