# A column named `sample` was taken for the files' names

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** Withdrawing person 1 erased everybody in `1.csv` from another dataset. With other file names, it missed the person
there.

**Cause.** The readers use a file's name only if the file has no such column. The withdrawal, and the exclusion in later
preparations, always used it.

**Fix.** Both use the values that the readers return. A name counts unread only for a deleted file.

**Test.** `test_sample_column_of_the_files_is_not_taken_for_their_names` in `tests/site/governance/test_withdrawal_evidence.py`.
