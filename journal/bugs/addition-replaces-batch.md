# `--add` dropped or detached an earlier batch with the same file name

- **Found by** an independent test of a steward's commands.
- **Symptom.** Reusing `incoming.h5ad` after `site detach-source` removed 2,250 cells of the previous batch. Adding the
  new donors of a grown file detached the first batch, so its corrected swap was ignored and the wrong person was
  erased.
- **Cause.** A path and one common id counted as a repetition, even for a detached batch, and any other use of a path
  detached its batch silently.
- **Fix.** A source repeats a batch if they share a cell, most names and donors, or an attached file and a donor.
  `--add` repeats one only if it keeps all its partitions. A file feeds one attached batch, and `--add` cannot exclude a
  stored donor. A moved and requantified source is found by its names.
- **Tests.** `tests/site/commands/test_additions.py`, `tests/site/donors/test_histories.py`.
- **Cost.** A grown file is prepared without `--add`, and reusing a file name needs `site detach-source`.
