# The text `nan` was transferred as a label

Found by an independent test of the readers. It was in the `obs` of an h5ad file.

**Cause.** pandas writes it for a missing value, and only cell tables knew that.

**Fix.** `nan` and `<NA>` are missing values in `obs` too.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_text_nan_is_a_missing_label`
