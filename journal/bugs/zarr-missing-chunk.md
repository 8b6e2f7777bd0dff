# An incomplete Zarr store was read with wrong values

Found by an independent test of the readers. A missing chunk of `X/indices` raised no error.

**Cause.** Zarr reads a missing chunk as zeros, because it writes no chunk of zeros.

**Fix.** A chunk that is missing from the matrix or an index is refused, unless it is a small block of a dense gene
matrix. So is one of the coordinates. A column is checked when it is read: a chunk of its first category is plausible only
if the 64 rows on each side continue that run, and a column without any chunk only if it is boolean or has one category.
Cost: a used column that is all 0, or whose run ends at a chunk's boundary, must be saved as h5ad. A lost chunk that lay
within such a run, or held a whole boolean column, leaves a store identical to a valid one; no reader can detect that.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_zarr_store_without_a_chunk_is_refused` and the other `test_zarr_*`
