# Removing the named dataset left another undecided for good

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** After `site remove-dataset`, the printed `--absent-from` command was refused, and the undecided dataset exported
nothing.

**Cause.** The decision repeats the withdrawal, which needs the named dataset. A later dataset of that name could give the id to
another person.

**Fix.** The removal is refused, with that command, until the steward has decided.

**Test.** `test_dataset_is_kept_until_its_withdrawal_is_decided` in `tests/site/governance/test_withdrawal_evidence.py`.
