# A killed `site prepare` left the sample sheet, and a killed report its cell maps

- **Found by** an independent test that killed both commands before their rename.
- **Symptom.** The temporary files outlived a withdrawal and the dataset's removal.
- **Cause.** No cleanup covered the catalog directories or the report's directory.
- **Fix.** Every erasure, including a serving site's periodic one, deletes temporary registrations unless a writer holds
  the catalog's lock. The report uses `replace_private_file`.
- **Test.** `tests/site/test_killed_writes.py`.
