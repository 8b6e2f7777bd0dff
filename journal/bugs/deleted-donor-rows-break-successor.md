# Deleting a withdrawn donor's rows ended the successor's releases

**Found by** an independent test of a steward's ordinary edits.

**Symptom.** After the documented deletion, label transfers of the successor's runs exited with 2.

**Cause.** The source's hash covers the cell names, and row numbers and the suffixes of repeated names change with the
deletion. An `--exclude` value that only the donor had was also refused as a misspelling.

**Fix.** The source of a dataset that leaves out a withdrawn donor is verified by its features, its values and their order.
A rereading accepts an absent excluded value, because the hashes show any other change. A lost dataset still cannot be
prepared again from renumbered rows.

**Test.** `test_source_of_a_successor_is_read_after_a_deletion_has_renumbered_its_rows` and
`test_excluded_value_may_be_deleted_with_the_rows_of_the_donor` in `tests/site/governance/test_withdrawal_exclusions.py`.
