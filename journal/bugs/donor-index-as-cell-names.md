# An index of donors named the cells

Found by an independent test of the readers. The Parquet file also had `CellID`.

**Cause.** Any index was preferred to an id column.

**Fix.** An index that repeats comes last.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_id_column_is_preferred_to_a_repeating_index`
