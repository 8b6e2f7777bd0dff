# A link of donors in a stopped site was lost with its disks

- **Found by** a review of the known limits.
- **Symptom.** The command exited with 0, and after a restore a withdrawal missed the other id.
- **Cause.** Only a serving site stores the link's number at the servers.
- **Fix.** Like a withdrawal, the command exits with 3 until the servers hold it, and takes `--publish`. A lost
  `--reassign-donors` needs no such step, because its edited source stops every withdrawal.
- **Tests.** `tests/site/donors/test_corrections.py`.
- **Cost.** None.
