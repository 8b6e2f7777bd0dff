# Background rows with the id 0.0 were cells

Found by an independent test of the readers' fixes, in a CosMx table whose ids had become floats.

**Cause.** The check compared the id's text with `0`.

**Fix.** It accepts the spellings that `--exclude cell_ID=0` matches.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_rows_of_unassigned_transcripts_must_be_excluded`
