# The product refused its own panel draft

Found by an independent test of the readers. The column `"CD14 "` was unknown.

**Cause.** The panel's fields were stripped, but not the file's names.

**Fix.** Both spellings match.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_panel_draft_names_a_column_with_surrounding_spaces`
