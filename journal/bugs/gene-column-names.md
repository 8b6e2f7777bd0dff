# Unusual gene names lost a column or broke the export

**Found by** an independent test of storage and releases. `A/B` and `A_B` shared one column, and a gene named `.` made every h5ad export of the run fail.

**Cause.** A slash was replaced without a check for a taken name, and HDF5 reads `.` as the group itself. `_index` had the same fault.

**Fix.** A valid name is kept. Any other gets underscores appended until it is free.

**Test.** `test_every_gene_gets_its_own_valid_column` in `tests/releases/test_genes.py`.
