# A panel's genes, or a gene's cell count, named the features

Found by an independent test of the readers. With the `var` columns `marker` and `gene`, markers without a gene vanished.
A `features.tsv` without a header named the genes by its second column, even if that held counts or feature types.

**Cause.** A column's name or position decided before its content was examined.

**Fix.** A column of gene symbols must now compete with the columns of markers. A second column of numbers or categories
names nothing.

**Test.** `tests/datasets/sources/test_competing_evidence.py`
