# Concurrent updates created two versions with one number

- **Found by** an independent test of atlases.
- **Symptom.** Both updates exited with 0, one change was lost, and a dropped site exported its own version 2.
- **Cause.** Each client wrote the next number unconditionally, and accepted any key that sorted after its own. Submissions and
  removals had the same race.
- **Fix.** A version starts only after a decision. The losing command plans again on top of the winner.
- **Tests.** `test_concurrent_updates_both_take_effect`, `test_losing_submission_starts_no_run` and
  `test_removal_that_loses_to_an_update_removes_no_run` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** See [the decisions of an atlas](../atlas-decisions.md). The record of a losing version stays stored, without any
  effect.
