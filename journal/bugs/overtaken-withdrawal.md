# One of two concurrent withdrawals reported an unpublished dataset

**Found by** an independent test of withdrawals.

**Symptom.** The command printed "no longer published", although the other one prepared a successor.

**Cause.** Its successor was compared with a predecessor that had meanwhile lost the other donor.

**Fix.** It prepares the successor again if the withdrawals have changed.

**Test.** `test_overtaken_withdrawal_does_not_report_an_unpublished_dataset` in
`tests/site/governance/test_withdrawal_successors.py`.
