# A backup did not list the tables that its restore needs

- **Found by** an independent test of restores.
- **Symptom.** With the backup and every listed source, the values of a dataset with `--cell-metadata` or `--samples` could not be
  imported. The error named a file that was present.
- **Cause.** The list had each import's path, but an import requires all files that it has compared.
- **Fix.** The list has those files, and the error names the missing one.
- **Tests.** `test_backup_lists_the_table_that_its_omitted_values_need` in `tests/deploy/test_backup_cells.py`.
- **Cost.** A source of many files has a line for each.
