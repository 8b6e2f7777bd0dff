# An undecided dataset was published under another name

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** Its unchanged source was prepared again, and a run used the withdrawn person.

**Cause.** A preparation was compared only with erased cells.

**Fix.** It is also compared with the stored sample of the cells in doubt, and refused with the remedy.

**Test.** `test_undecided_cells_cannot_be_prepared_under_another_name` in
`tests/site/governance/test_withdrawal_certainty.py`.
