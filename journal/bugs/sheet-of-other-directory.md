# A sample sheet annotated another directory's files of the same name

**Found by** reading the code, in an independent test of the clients.

**Symptom.** With the sheet of one batch and the files `roi1.csv` of another, the cells got the first batch's donors.

**Cause.** A row matched any given path that ended with its name, also if it denoted an existing file beside the sheet.

**Fix.** Such a row describes only that file, under any of its paths. The migration repeats a sheet as it was applied. A
metadata key that R writes as `1e+05` now also joins the id 100000.

**Tests.** `test_sheet_of_another_batch_does_not_annotate_files_of_the_same_name` in
`tests/datasets/sources/test_cell_identity.py`, and the last test of `test_cell_metadata.py`.

**Cost.** A copy of the files needs a copy of the sheet.
