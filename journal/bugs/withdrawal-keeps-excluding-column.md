# A withdrawn person's diagnosis stayed in the catalog

- **Found by** an independent test of a steward's commands.
- **Symptom.** With `--exclude diagnosis=unclear`, the sample sheet's row of a withdrawn person kept their diagnosis.
- **Cause.** Every column that an exclusion names was kept, for reading the source again.
- **Fix.** Only a value that an exclusion names is kept.
- **Tests.** `tests/site/commands/test_imports.py`.
- **Cost.** None.
