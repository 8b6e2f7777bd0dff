# `--reassign-donors` changed too few cells, or too many

- **Found by** an independent test of a steward's commands.
- **Symptom.** It ignored a swap if the values were new, and a moved sample if the file also gained and lost a cell.
  Correcting one batch gave away the id's other batches. Each time, a withdrawal then erased another person or kept the
  right one.
- **Cause.** Mistakes concern cells, but the comparison and the reassignment concerned whole ids.
- **Fix.** Cells are joined one by one, and a stored donor is split among their persons. Only the cells that the source
  lacks become a pool. The partitions then follow the registry, also after a kill. See [the rules for
  imports](../persons-corrections.md).
- **Tests.** `tests/site/donors/test_histories.py`, `tests/site/donors/test_corrections.py`.
- **Cost.** An import also hashes the cell names of each stored version. A split batch cannot be imported again, so
  backups include its values. Two fields of the registry.
