# An exclusion in another spelling kept a withdrawn donor's row of the sample sheet

**Found by** an independent test of [an earlier fix](excluded-file-keeps-sheet-row.md).

**Symptom.** With `--exclude arm=Control` for the sheet's `control`, the donor's diagnosis stayed in the catalog and in backups.

**Cause.** `is_excluded_sample` compared exactly, unlike the reader.

**Fix.** It accepts every spelling, and `nan` for a missing value. A surplus match is harmless: a row is erased only if a withdrawal
has emptied its file, and the source's hash decides whether a missing file was needed.

**Still open.** A donor whom every dataset excludes cannot be withdrawn. A tombstone without rows would stop the dataset, and its
successor would have the same digest. That needs another kind of tombstone, which was not built.

**Test.** `test_exclusion_in_another_letter_case_loses_the_row_of_the_sample_sheet`.
