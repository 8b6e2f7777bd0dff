# A file's own column sample made visits count as donors

**Found by** an independent test of the clients.

**Symptom.** Two patients' files with the visits in a column `sample` gave three donors with `--donor-column sample`, and so
met the donor floor.

**Cause.** The manual calls the file's name `sample`, but a column of that name takes precedence, file by file.

**Fix.** As a donor column, `sample` must then group the cells exactly as the files do. Otherwise the import is refused, with
a remedy for either meaning.

**Tests.** `test_own_column_sample_is_no_donor_column_unless_it_follows_the_files` in
`tests/datasets/sources/test_foreign_columns.py`.

**Cost.** Files whose column `sample` holds several real donors need another name for it.
