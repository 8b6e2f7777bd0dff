# `--add` stored cells that `--exclude` had kept out

- **Found by** an independent test of a steward's commands.
- **Symptom.** After a batch without `consent=no`, or with any reading option of its own, 500 cells without consent were
  imported and shared. Repeating a batch without `--add` did the same.
- **Cause.** Exclusions were arguments of one import. `--add` copied the last batch's options only if it had none, and
  deleted each value that the batch lacked.
- **Fix.** `Manifest.exclusions` belongs to the name and only grows. Every import applies it and prints the count.
  Reading options are inherited one by one. A catalog of 0.5.0 gets the union of its imports' exclusions, without the
  ids of stored donors. See [the rules for imports](../persons-corrections.md).
- **Tests.** `tests/site/commands/test_additions.py`, `tests/site/donors/test_histories.py`.
- **Cost.** One field of the catalog. Lifting an exclusion needs a new name, and every later source needs the column.
