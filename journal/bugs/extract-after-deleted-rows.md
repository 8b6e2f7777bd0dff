# An extract of a donor stayed in use after the donor's rows were deleted

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** The rows were deleted from the source before `site withdraw`. A dataset with only that donor's cells, other features
and other names got a note, and the command exited with 0.

**Cause.** An incomplete comparison blocked a dataset only if the whole source was gone, or if other donors' cells overlapped.

**Fix.** A dataset is undecided whenever the cells in question cannot be compared by their values or their names.

**Test.** `test_renamed_extract_of_only_the_donor_is_undecided_after_the_donors_rows_were_deleted` in
`tests/site/governance/test_withdrawal_evidence.py`.

**Cost.** A steward who deletes the rows first has to pass `--absent-from` for unrelated cohorts with other features.
