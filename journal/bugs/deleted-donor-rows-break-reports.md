# Deleting a withdrawn donor from the source took the columns out of site reports

**Found by.** A review of the code, after a deleted file had broken a successor's releases.

**Symptom.** Once the steward had deleted the donor's rows or file, as the documents advise, earlier runs could no
longer read the source's columns.

**Cause.** The source had to have the hash of all its original cells.

**Fix.** After a withdrawal, each remaining cell is located in the source by its hash. A successor no longer lists the
donor's own files.

**Test.** `test_source_columns_of_a_run_are_read_after_the_donor_was_deleted_from_the_source` in
`tests/site/governance/test_erasure.py`.
