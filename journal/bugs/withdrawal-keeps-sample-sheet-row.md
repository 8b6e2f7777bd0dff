# A withdrawn donor's row of the sample sheet stayed

**Found by.** An independent test of access control.

**Symptom.** The diagnosis and the date of birth stayed in the catalog, in both manifests and in new backups.

**Cause.** The stored options hold every column of the sheet, and no erasure edited them.

**Fix.** The annotations of each file without a remaining cell are blanked. The id and the values that an exclusion
lists stay, because the source is reread with these options.

**Test.** `test_row_of_the_sample_sheet_is_erased` in `tests/site/governance/test_withdrawal_coverage.py`.
