# An export replaced an earlier one to which the user had added columns

- **Found by** an independent review of the outputs.
- **Symptom.** `site export` exited with 0, and the added columns were lost.
- **Cause.** Any CSV file with `match_pair`, and any h5ad or Parquet file other than a source, counted as replaceable.
- **Fix.** A file with a column or an element that no export has is refused.
- **Test.** `test_export_keeps_an_earlier_export_with_added_fields` in `tests/site/test_export_targets.py`.
- **Second fix.** An independent test showed that any `match_*` name passed, and so did a table of `cell,x,y`. The exported names
  are now listed, a label needs its score, and the file needs `match_pair`. Tests: the same one, and
  `test_export_keeps_a_table_of_coordinates`.
- **Limit.** Edited values, and additions that look like an earlier export's genes, labels or `uns` keys, are not detected.
