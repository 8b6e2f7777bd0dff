# `raw.X` was read without its genes' names

Found by an independent test of the readers. A converted Seurat object had the genes `0`, `1`, `2`.

**Cause.** Only listed columns gave names, and only the numbers of genes were compared.

**Fix.** The column with the most symbols gives the names, and a matrix without any is not preferred.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_numbered_raw_genes_are_named_by_content_or_not_used`
