# A square Matrix Market file was read transposed

**Found by** an independent test of inputs.

**Symptom.** With 2,000 cells and 2,000 genes in kallisto's orientation, each cell got the values of one gene.

**Cause.** 10x's orientation was assumed whenever the sizes allowed it.

**Fix.** The orientation must be declared: by `cells_x_genes` or `genes_x_cells` in the name, by alevin's list `rows`, or by
Cell Ranger's header. 10x's file names prove nothing, because users give them to `mmwrite(adata.X)` too.

**Tests.** `test_square_matrix_needs_a_declared_orientation` in `tests/datasets/sources/test_cell_identity.py`.

**Cost.** Any other square matrix must be renamed.
