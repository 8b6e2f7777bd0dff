# `cluster up` prepared a removed dataset again

- **Found by** an independent test of the operator's tools.
- **Symptom.** The dataset was published again, with the default cell count and seed.
- **Cause.** A site without a registration counted as not prepared yet.
- **Fix.** A site with a removal's tombstone is not prepared, and is ready without a dataset.
- **Test.** `test_site_whose_dataset_was_removed_is_not_prepared_again` in `tests/deploy/test_shared_directories.py`.
