# A dataset of release 0.4.0 could not always be prepared again under its name

- **Found by** an independent test of upgrades.
- **Symptom.** A moved source, or an option that the new reader required, was refused as another source.
- **Cause.** Without imported cells, only the same path with the same options counted as a repetition.
- **Fix.** A source that has the dataset's cells or its path replaces it.
- **Tests.** `tests/site/migration/test_cells.py`.
- **Cost.** None.
