# `site withdraw` ignored `--donor-column`

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** `--donor 3 --donor-column patient` erased specimen 3, of another patient, from a dataset by specimen.

**Cause.** The dataset's own donor column silently took precedence.

**Fix.** Another column than the dataset's is refused before anything is erased.

**Test.** `test_id_of_another_column_than_the_donor_column_is_refused` in `tests/site/governance/test_withdrawal_evidence.py`.
