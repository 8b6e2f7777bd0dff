# Ordinary files were refused or caused tracebacks

Found by an independent test of the readers. They had Zarr columns `donor` and `Donor`, a fixed-size binary Parquet
column, sparse or text coordinates, or `Größe` in Windows-1252.

**Cause.** Consolidated Zarr metadata was trusted, and the others were missing from lists of types or byte patterns.

**Fix.** Each is read.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_zarr_columns_may_differ_in_letter_case`
