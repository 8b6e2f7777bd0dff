# R's row number `X` became the x coordinate

Found by an independent test of the readers. The export had 1, 2, 3 beside the right y.

**Cause.** Names were compared without case, and the first won.

**Fix.** The pair with the same letter case, then the closest one, is preferred.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_row_number_is_no_coordinate`
