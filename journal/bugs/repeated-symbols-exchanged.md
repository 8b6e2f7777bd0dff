# Two genes with one symbol were exchanged between files

**Found by** an independent test of inputs.

**Symptom.** Of two files with opposite gene orders, the second had the two genes of a repeated symbol in each other's
columns.

**Cause.** Each file numbered its repetitions in its own order, and the files were joined by those names.

**Fix.** Features with an Ensembl id are joined by it.

**Tests.** `test_genes_with_one_symbol_are_joined_by_their_ids` in `tests/datasets/sources/test_cell_identity.py`.

**Cost.** None.
