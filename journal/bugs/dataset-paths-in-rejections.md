# The rejection of a release named the paths of a damaged dataset

**Found by** an independent review of the promises that the manual of 0.5.0 had dropped.

**Symptom.** With both copies of an array damaged, a site answered a request for labels or for an atlas's summary with
`a file of a prepared dataset is damaged:` and the absolute paths of its data and mirror directories. No cell's data was in it.

**Cause.** Both handlers sent the text of any `UnavailableError`, of which `DamagedDatasetError` is a subclass. Workers and rounds
replace that text, but the serving process also reads arrays: for the floors of a dataset of 0.4.0, and for the schema of an
atlas's release.

**Fix.** Both handlers log the error and send the text of any other disk failure.

**Test.** `test_rejection_for_a_damaged_dataset_has_no_path` in `tests/site/daemon/test_damaged_dataset.py`.

**Cost.** None. The other texts that a site sends were searched for paths by reading; no type keeps a path out of a new one.
