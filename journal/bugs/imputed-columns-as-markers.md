# An export's imputed columns are read as markers

- **Found by** an independent test of the readers. Release 0.3.0 has it too.
- **Symptom.** Joined to the cell table, `imputed_CD3E` becomes a linked marker. Label accuracy fell by 1 to 2 points on two datasets.
- **Cause.** No rule marks these columns as results, and `imputed_` counts as a shared affix.
- **Fix.** On the protein side, `classify_columns` drops them before the other columns are compared with the known markers. Dropping
  them afterwards would not do: beside a panel of unknown names, they were the only known markers, and displaced the panel.
  The RNA side is unchanged, because no export gives it such columns. A prepared dataset is reread with its stored roles.
- **Cost.** A protein file that has only such columns is refused, with the option that reads them. It cannot be told from an export.
- **Test.** `test_imputed_columns_of_an_export_are_no_markers` and the next test in `tests/datasets/sources/test_table_misreads.py`.
