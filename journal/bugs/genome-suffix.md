# Genes with a genome suffix had no links

Found by an independent test of the readers. Each symbol was followed by the name of its reference.

**Cause.** Only prefixes were removed.

**Fix.** A suffix that a third of the genes share is removed too.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_genes_with_a_genome_suffix_are_linkable`
