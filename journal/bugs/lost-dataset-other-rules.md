# A lost dataset was prepared again with other rules

**Found by** an independent test of a site's storage. After a table gained a numeric column, or a withdrawn donor's own
file was deleted, a dataset without a copy could not be restored.

**Cause.** The roles of the columns were stored only in the lost manifests, and every listed file had to exist.

**Fix.** The registration holds the interpretation. If it excludes a withdrawn donor, missing files are skipped, and the
hash decides.

**Test.** `test_table_of_the_previous_release_is_prepared_again_after_it_gained_a_numeric_column` and
`test_file_with_only_withdrawn_cells_may_be_deleted` in `tests/site/storage/test_registered_sources.py`.
