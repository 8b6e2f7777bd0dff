# Zarr columns that differ in letter case were refused

Found by an independent test of the readers. The store had `donor` and `Donor`.

**Cause.** Zarr's consolidated metadata fails for such names.

**Fix.** Stores are opened without it.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_zarr_columns_may_differ_in_letter_case`
