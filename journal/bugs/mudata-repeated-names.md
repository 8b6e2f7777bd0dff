# A repeated barcode in a MuData file caused a traceback

Found by an independent test of the readers. `inspect` and `match` exited with 1.

**Cause.** The global `obs` was joined by name.

**Fix.** Repeated names are joined by `obsmap`.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_global_annotations_of_mudata_with_repeated_names`
