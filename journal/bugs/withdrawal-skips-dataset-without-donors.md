# A withdrawal skipped datasets without a donor column

**Found by.** An independent test of access control.

**Symptom.** A copy with one gene less and no donor column kept the donor, and was not mentioned.

**Cause.** Its source was read only if it had the name or the path of the requested dataset.

**Fix.** Its cells are compared like any others, and the donor column of its source gives the id that its successor
leaves out.

**Test.** `test_copy_with_other_features_names_and_ids_is_covered` in
`tests/site/governance/test_withdrawal_coverage.py`.
