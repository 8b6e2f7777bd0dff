# A complete Zarr store of antibodies was refused

Found by an independent test of the fix for an [incomplete `var`](bug-zarr-incomplete-var.md), which had caused it.

**Cause.** `feature_types` kept the unused category of the genes. All codes were 0, so Zarr wrote no chunk, and the column
equalled one that had lost its chunk.

**Fix.** Such a column is accepted if it declares only antibodies and the index confirms each: a known marker that is not
spelled as its gene, or an isotype control. Other names are accepted if none is a gene symbol or an Ensembl id, a third of
all are known markers, and the unused category is that of genes; CRISPR guides have no recognisable names.
Accepting every column without a chunk would read the genes of an incomplete
copy as antibodies.

**Cost.** With an antibody that is named as a gene, the store has the same files as one that has lost a gene's type, and is
refused. So is one with another first category, or with an unknown name and a third kind of feature.

**Test.** `test_zarr_store_of_antibodies_may_have_an_unused_feature_type` and the next tests in
`tests/datasets/sources/test_matrix_misreads.py`
