# A run lost its committed rounds with all five ledgers

- **Found by** `make faults` with seed 23, once it compared the rounds of successive statuses.
- **Symptom.** Both sites and all servers lost their data directories, and a mirror survived. Three runs went from 5 or 7
  committed rounds to 0. They were computed again, with the same result.
- **Cause.** A site mirrored the commits of a run only with its outcome.
- **Fix.** It mirrors each commit. A full mirror does not prevent storing the commit in the ledger.
- **Test.** `test_commits_of_an_unfinished_run_survive_the_loss_of_the_ledger` in
  `tests/site/storage/test_mirrored_records.py`.
- **Cost.** One small file and two flushes for each round at each site.
