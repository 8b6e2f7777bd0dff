# Genes with a prefix were dropped in silence

Found by an independent test of the readers' fixes. A table with `GRCh38_PTPRC` or `ENSG..._PTPRC` lost 4.5% of its genes,
and one of plain symbols lost `PMF1.BGLAP` and `CAR_transgene`.

**Cause.** Five letters after a separator counted as an appended word, as in `HALLMARK_HYPOXIA`.

**Fix.** The rules see each name without an Ensembl id or an affix that many genes share. An appended gene symbol is no
word, a column with values like counts stays a gene, and a warning names any column that its spelling alone excludes.

**Test.** `tests/datasets/sources/test_retained_features.py::test_genes_with_an_affix_are_kept` and
`test_compound_gene_names_are_kept_or_reported`
