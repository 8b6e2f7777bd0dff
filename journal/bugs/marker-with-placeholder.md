# A marker with a placeholder became an annotation

Found by an independent test of the readers. `CD4` with `-` in 150 rows was neither used nor mentioned.

**Cause.** The first 200 rows decided that the column was text.

**Fix.** A text column with over 20 distinct numbers in the larger sample is numeric, so the placeholder is refused. Any
known marker without a used column is named in a warning.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_marker_with_a_placeholder_is_refused`
