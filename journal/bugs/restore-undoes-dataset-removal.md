# A restore brought back a removed or superseded dataset

- **Found by** a review of the documented limits.
- **Symptom.** It was published again, and a new run on it succeeded.
- **Cause.** The servers held nothing about either.
- **Fix.** They hold a key for each. The site repeats a removal, and refuses new runs on a superseded dataset.
- **Test.** `test_superseded_dataset_starts_no_run_and_removed_one_is_deleted_again` in
  `tests/server/test_restrictions.py`.
- **Cost.** Without enough servers, `site remove-dataset` deletes the files and exits with 3.
