# The printed `--absent-from` command did not run

**Found by** a review of the commands in error messages.

**Symptom.** It failed with "Missing option '--directory'".

**Cause.** It was formatted from the tombstone alone, which had neither the directory nor the request's `--donor-column`.

**Fix.** The directory comes from the layout, and the tombstone stores the column if the dataset has none.

**Test.** `test_printed_command_decides_the_search` runs the printed text.
