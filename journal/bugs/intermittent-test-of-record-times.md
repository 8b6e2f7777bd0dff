# The test of a start's reads failed now and then

- **Found by** CI, on busy cores.
- **Symptom.** The newest record's file was not read, although the test expected it.
- **Cause.** The test assumed that a rename gives a file and its directory one change time. The kernel reads the clock
  for each, so the directory's can be later. The product allows ten seconds for that; the test sets them to zero.
- **Fix.** The test touches that file afterwards. Its assertions are unchanged.
- **Test.** `test_a_start_reads_only_the_files_that_are_newer_than_its_ledger` in
  `tests/site/storage/test_mirrored_records.py`.
