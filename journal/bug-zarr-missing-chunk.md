# An incomplete Zarr store was read with wrong values

Found by an independent test of the readers. A missing chunk of `X/indices` raised no error.

**Cause.** Zarr reads a missing chunk as zeros, because it writes no chunk of zeros.

**Fix.** A chunk that is missing from the matrix or an index is refused, unless it is a small block of a dense gene
matrix. A missing chunk of an `obs` column cannot be told from a run of its first category.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_zarr_store_without_a_chunk_is_refused`
