# Row numbers replaced barcodes

Found by an independent test of the readers. Matrix Market lists from R named the cells `1`, `2`, `3`, or the genes `1
"CD3E"`. Those from pandas were refused.

**Cause.** The first column was always the name, and only some headers were known.

**Fix.** A column of consecutive numbers before distinct names is dropped, and an empty first field marks a header.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_row_numbers_in_lists_are_no_names`
