# R's row numbers were read as a gene

- **Found by** an independent test of files as users save them.
- **Symptom.** In a table of RNA counts, a column `...1` or `X.1` counted towards each cell's total.
- **Cause.** readr and `read.csv` give these names to an unnamed column, and neither was known as an annotation.
- **Fix.** `is_annotation_among_genes` knows both forms in tables. `V1` is still read as a gene, because it has the form of a symbol.
- **Test.** `test_row_numbers_of_r_are_no_gene`.
