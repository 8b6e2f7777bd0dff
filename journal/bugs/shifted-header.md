# Every marker had its neighbour's values

Found by an independent test of the readers. R's row names and a last column that was empty in 200 rows gave a label
accuracy of 0.00.

**Cause.** The extra field was taken for a trailing delimiter.

**Fix.** If the first column can hold row names, the whole last column is scanned. If it is empty too, the file is
refused unless the header starts with an id's name. This costs such a file one more pass.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_row_names_are_told_from_a_trailing_delimiter`
