# A backup omitted the cells of a dataset named `preparing-*`

- **Found by** an independent test of operations.
- **Symptom.** `backup --include-cells` exited with 0, and the restored site had no file of that dataset's cells.
- **Cause.** Directories with the prefix of scratch directories were skipped at any depth.
- **Fix.** They are skipped only directly below the data and mirror directories.
- **Tests.** `test_backup_has_the_cells_of_a_dataset_that_is_named_like_a_scratch_directory` in
  `tests/deploy/test_backup_cells.py`.
- **Cost.** None.
