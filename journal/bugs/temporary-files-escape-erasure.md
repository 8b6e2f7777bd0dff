# What a killed erasure left escaped the next one

- **Found by** an independent test of the site's disks. A test that kills each erasing command at every file operation found the
  last three symptoms.
- **Symptom.** A temporary result kept the matches of a donor who withdrew later, and a temporary copy of the secret stayed. The
  mirror's catalog kept a donor's row of the sample sheet. The catalog kept a removed version's entry. A repeated `site
  remove-dataset DIGEST` exited with 2.
- **Cause.** Each store had its own cleanup, or none, and a locked one was skipped in silence.
- **Fix.** `delete_temporary_files` covers every kind, and waits for a running write. An erasure rewrites a catalog file of which
  any copy is outdated.
- **Tests.** `tests/site/governance/test_killed_erasures.py` and `tests/site/test_killed_writes.py`.
- **Cost.** An erasure exits with 3 if a stopped process holds a store's lock for 10 s.
