# A gzipped matrix beside a plain one was skipped

Found by an independent test of the readers. A directory gave 1,000 of its 3,000 cells. `b.mtx` also preferred another
sample's `barcodes.tsv` to its own list.

**Cause.** Gzipped matrices were sought only without a plain one, and the empty prefix came first.

**Fix.** Both kinds count, except a copy of the same name, and a matrix's own prefix comes first.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_matrix_takes_its_own_lists_and_hides_no_gzipped_one`
