# A cell without values renumbered all later cells

Found by an independent test of the readers. In a table without ids, one row of NaN was dropped, and a join by row
number had an accuracy of 0.07.

**Cause.** A row counted as empty if its features were, and the remaining rows were numbered.

**Fix.** Such a row is refused if it has any other value. A wholly empty one keeps its number, as in a data frame, with
a warning.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_row_without_features_shifts_no_names`
