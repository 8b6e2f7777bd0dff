# Consecutive ids in a Matrix Market list were removed

Found by an independent test of the readers' fixes. Genes numbered from 1 were all named `Gene Expression`, cells with a
numeric `cell_id` took the next column for their names, and barcodes from 0 lost a row to a supposed header.

**Cause.** Any consecutive first column counted as row numbers, and a first field `0` as a header.

**Fix.** Numbers are ids under a header of their own, before an annotation, and before a symbol and a feature type. The
matrix's size decides for each list whether `0` is a header.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_numbered_features_with_three_fields` and
`test_consecutive_numbers_may_be_cell_ids`
