# A second match read the first one's imputed genes

Found by an independent test of the readers. A repeated `fedmatch.match` used `obsm["match_imputed"]` instead of `X`.

**Cause.** Any table of known markers was a candidate, and gene symbols are known markers.

**Fix.** That key is never inferred.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_imputed_genes_are_never_inferred_as_the_proteins`
