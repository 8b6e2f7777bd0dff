# A client could not submit after a change of directory

**Found by** an independent test of daily use.

**Symptom.** After `%cd`, `submit_run` of `Client("analyst")` could not read its certificate.

**Cause.** The client kept the relative path, and read its key for each signature.

**Fix.** It makes the path absolute when it is created.

**Tests.** `test_client_with_a_relative_directory_signs_after_a_change_of_directory` in `tests/test_client.py`.

**Cost.** None.
