# A complete Zarr store of antibodies was refused

Found by an independent test of the fix for an [incomplete `var`](zarr-incomplete-var.md), which had caused it.

**Cause.** `feature_types` kept the unused category of the genes. All codes were 0, so Zarr wrote no chunk, and the column
equalled one that had lost its chunk.

**Fix.** Such a column is accepted if it declares only antibodies and the index confirms each: a known marker that is not
spelled as its gene, or an isotype control. Accepting every column without a chunk would read the genes of an incomplete
copy as antibodies.

**Cost.** With an unknown name, or with another first category, the store remains ambiguous and is refused.

**Test.** `test_zarr_store_of_antibodies_may_have_an_unused_feature_type` and the next test in
`tests/datasets/sources/test_matrix_misreads.py`
