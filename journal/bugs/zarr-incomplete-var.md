# An incomplete Zarr `var` renamed features

Found from a lead of an independent test, by deleting each file and directory of ten stores in turn. Genes got the first
category's name or became antibodies. No deletion in `obs` was silent.

**Cause.** Only the index of `var` was checked, and a listed column that was absent was skipped.

**Fix.** A text column of `var` is checked when it is read, and an absent one is refused. No deletion is silent now.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_zarr_store_with_an_incomplete_var_is_refused`
