# A withdrawal ignored an edit that named the person for the first time

- **Found by** an independent test of a steward's commands.
- **Symptom.** A corrected id in another dataset's source was not imported, and a new run had all 562 cells of the
  withdrawn person. After an upgrade, a source that had changed too much to be imported was not compared at all, and the
  wrong person was erased.
- **Cause.** Only the sources of datasets that already had the person were compared, and only if they had been imported.
- **Fix.** A withdrawal compares the source of every dataset with donors. An existing source that was never imported
  counts as changed, until `site prepare` or `site detach-source`.
- **Tests.** `tests/site/donors/test_histories.py`, `tests/site/migration/test_cells.py`.
- **Cost.** Any edited source delays a withdrawal. The catalog has format version 5, with `is_detached`.
