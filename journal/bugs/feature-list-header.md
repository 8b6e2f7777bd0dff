# A header in `features.tsv` turned antibodies into genes

Found by an independent test of the readers. Antibody counts were linked as genes.

**Cause.** With a header, types were ignored, and an unlisted header selected the last column.

**Fix.** The type column is read, and an unlisted name column is selected by its content.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_feature_types_below_a_header`
