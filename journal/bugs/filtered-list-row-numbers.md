# The row numbers of a filtered list named the genes

Found by an independent test of the readers' fixes, with Ensembl ids that pandas saved after a row filter.

**Cause.** Only consecutive numbers counted as row numbers, and only symbols made a column that of the names. Lists of
barcodes had the first fault too, and AnnData's `var` the second.

**Fix.** Any integers in an index column are row numbers if the next column has the header or the content of names.
Both readers rank columns by their symbols and then by their Ensembl ids.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_row_numbers_of_filtered_lists_are_no_names` and
`test_ensembl_ids_are_preferred_to_numbers_and_biotypes`
