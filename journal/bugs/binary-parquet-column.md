# An unused binary column made a Parquet file unreadable

Found by an independent test of the readers. The column had a fixed size.

**Cause.** That type was missing from the list of binary types.

**Fix.** It is skipped like the others.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_binary_column_of_fixed_size_is_skipped`
