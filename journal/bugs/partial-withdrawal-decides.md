# A partial withdrawal ended the undecided state

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** The steward withdrew one of two suspected specimens. The other, with 7% of the cells, was published again.

**Cause.** Withdrawing nine tenths of a sample of the suspected rows counted as the decision.

**Fix.** All sampled rows have to be withdrawn, and the sample has a row of each suspected id.

**Test.** `test_dataset_stays_undecided_until_every_suspected_id_is_withdrawn` in
`tests/site/governance/test_withdrawal_evidence.py`.
