# Deleting a withdrawn patient's file broke releases and filters

**Found by** a review of release 0.3.0, and shown on a cluster.

**Symptom.** The steward deleted the file, as the documents advise. The successor then refused new filters and releases, while
`check` passed.

**Cause.** The successor's options still listed the file, whose cells they excluded.

**Fix.** A successor omits the donor's own files. One of 0.3.0 is read without its missing files, if the others have its content.

**Test.** `test_file_with_only_withdrawn_cells_may_be_deleted` in `tests/site/storage/test_registered_sources.py`.
