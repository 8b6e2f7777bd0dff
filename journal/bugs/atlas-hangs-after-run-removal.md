# An atlas ran for ever after one of its runs was removed

- **Found by** an independent check of recorded requests.
- **Symptom.** All runs had succeeded, the status was `running` without a reason, and the exports exited with 3.
- **Cause.** The status, the wait for the alignment, the summary and the export each had their own rule, and none could say
  "never".
- **Fix.** All of them use `protocol/atlas_state.py`. A removal, a withdrawal, changed annotations or a revoked certificate
  make a missing step impossible, so the version fails and names the cause. A server no longer collects summaries for it.
- **Tests.** `tests/atlas/test_state.py`, and `test_removed_run_fails_an_atlas_without_axes_and_an_update_repeats_it` in
  `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** None. The export at a site whose own runs are intact exits with 3 until a client has read the status.
