# A Zarr store was refused for a dropped feature

Found by an independent test of the readers' fixes. A complete store with an antibody without counts was refused as an
interrupted copy, also with `--drop-feature`.

**Cause.** Zarr writes no chunk of zeros, and the chunks of all columns were checked before their roles were known.

**Fix.** Only the columns that are read are checked, and the message names `--drop-feature`. Without that option the
store is still refused, because it is identical to one that has lost the antibody's values.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_dropped_zarr_feature_needs_no_chunk`
