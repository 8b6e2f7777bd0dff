# The status of an unfinished atlas took back a run's outcome

- **Found by** an independent check of recorded requests.
- **Symptom.** A succeeded run was `paused` with 0 rounds once both of its sites had stopped.
- **Cause.** Servers stored the progress only at the end, and the client chose one reply by rank.
- **Fix.** A server stores the progress before it replies. The client merges the replies, and writes the result to most servers
  unless they hold it.
- **Tests.** `test_status_keeps_a_run_whose_sites_are_absent` in `tests/simulator/cluster/test_atlas_decisions.py`, and the
  check of each run in `tests/atlas/rivals.py`.
- **Cost.** A status of a running atlas writes to the ledger, and can need a second request.
