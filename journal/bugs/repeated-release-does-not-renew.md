# A repeated release did not renew its run

- **Found by** an independent test of the site's disks.
- **Symptom.** Labels were transferred on days 0 and 29, and both sites removed the run on day 31.
- **Cause.** A delivery with equal content keeps its `received_at`, which retention read as the time of the last release.
- **Fix.** Each release sets the modification time of the result at both sites, and retention reads that too.
- **Tests.** `tests/site/daemon/test_renewal.py`.
- **Cost.** Two more flushes for each release at each site.
