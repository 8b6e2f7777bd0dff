# An export replaced the cell list of a Matrix Market source

- **Found by** an independent test of the readers.
- **Symptom.** An export to `cell_metadata.csv` destroyed the source's donor and label columns.
- **Cause.** The lists beside a matrix did not count as part of the source.
- **Fix.** That of [a source with several files](export-overwrites-source.md).
- **Test.** `tests/site/test_export_targets.py`.
