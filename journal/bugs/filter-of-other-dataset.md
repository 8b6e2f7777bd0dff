# A filter selected by another dataset's column

**Found by** an independent test of the readers. With two names for one matrix, a filter selected exactly the opposite
cells.

**Cause.** The source and the stored masks were both found by digest.

**Fix.** Both are found by name and digest. Masks of earlier releases have no name; they still refuse an edited filter
if the digest has only one name.

**Test.** `test_each_name_filters_by_its_own_source` in `tests/site/daemon/test_dataset_identity.py`, and
`test_filter_of_the_previous_release_still_refuses_an_edit` in `tests/site/daemon/test_source_changes.py`.
