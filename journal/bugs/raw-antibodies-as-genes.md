# Antibodies in `raw.X` were genes

Found by an independent test of the readers. Only `var` had feature types.

**Cause.** The types were read from `raw.var` alone.

**Fix.** They are taken from `var` if `raw.var` has none.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_antibodies_in_raw_are_no_genes`
