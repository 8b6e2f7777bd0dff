# A failed atlas became unfinished, and blocked its researcher's commands

- **Found by** an independent test of atlases.
- **Symptom.** After a withdrawal and one label transfer, every atlas command exited with 3 for good, or `failed` became
  `succeeded`.
- **Cause.** The record held only that the version had ended. Each status derived the outcome again from reports that could
  still change.
- **Fix.** The outcome is a decision in the record, and nothing derives it again. One atlas that cannot be confirmed only
  causes a warning in a list.
- **Tests.** `test_later_progress_does_not_change_a_decided_outcome` in `tests/atlas/test_state.py`, and
  `test_list_warns_of_one_atlas_that_it_cannot_confirm` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** None beyond [the decisions of an atlas](../atlas-decisions.md).
