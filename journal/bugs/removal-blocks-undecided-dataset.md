# Removing the named dataset left another undecided for good

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** After `site remove-dataset`, the printed `--absent-from` command was refused, and the undecided dataset exported
nothing.

**Cause.** The decision repeats the withdrawal, which needs the named dataset. A later dataset of that name could give the id to
another person.

**Fix.** If no version of the named dataset has the withdrawal any longer, `--absent-from` records the decision without a search, and
erases nothing. A first fix refused the removal, but missed [that of one version by its digest](removal-ends-undecided-search.md).

**Test.** `test_withdrawal_is_decided_after_the_removal_of_its_dataset` in `tests/site/governance/test_withdrawal_evidence.py`, and
`test_decision_erases_nobody_from_a_later_dataset_with_the_removed_name` in `test_withdrawal_certainty.py`.
