# `site export` could overwrite a sample sheet, a panel or a links file

- **Found by** an independent review of the commands' outputs.
- **Symptom.** The export replaced a file that the next `site prepare` needs.
- **Cause.** It protected the paths in the catalog, which has only the content of these files.
- **Fix.** A CSV file is replaced only if it is empty or its header has `match_pair`. Storing the paths would not have
  covered existing registrations.
- **Test.** `test_csv_export_replaces_only_an_export_or_an_empty_file` in `tests/site/test_export_targets.py`.
