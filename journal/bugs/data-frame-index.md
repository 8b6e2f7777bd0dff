# A data frame's index gave wrong cell names

Found by an independent test of the readers. An unnamed two-level index gave `im0`, `im0-1`.

**Cause.** Only named levels formed an index.

**Fix.** All levels name a cell.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_all_levels_of_an_unnamed_index_name_the_cells`
