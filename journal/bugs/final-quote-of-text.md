# A text table's value loses a quote at either end

- **Found by** an independent test of files as users save them.
- **Symptom.** The label `CD4 "naive"` is read as `CD4 "naive`, so a CSV file and an h5ad file give two labels.
- **Cause.** `_clean_text` trims quotes, which the parser leaves around a field that follows a space.
- **Fix.** None was tried. Other trimming would change the cell names and donor ids of prepared datasets, and so needs a stored
  choice for each dataset.
- **Test.** `test_text_keeps_its_final_quote`, an expected failure.
- **Since then.** Fixed in 0.5.0. `test_text_keeps_its_own_quotes` passes.
