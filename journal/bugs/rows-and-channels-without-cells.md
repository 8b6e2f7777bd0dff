# Background rows were read as cells

Found by an independent test of the readers. They held CosMx's unassigned transcripts.

**Cause.** Nothing checked the rows with the id 0.

**Fix.** They are refused if they are bright, with the option that excludes them.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_rows_of_unassigned_transcripts_must_be_excluded`
