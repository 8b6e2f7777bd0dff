# After scanpy had normalised a source, the remedies led in a circle

- **Found by** an independent test of daily use.
- **Symptom.** The identical `site prepare` was refused for "another source or other options", and neither remedy
  worked.
- **Cause.** The reader inferred another scale, and one message served every difference.
- **Fix.** The refusal names each difference and its remedy. `--layer` may differ between the versions of a name.
- **Tests.** `tests/site/commands/test_imports.py`.
- **Cost.** None.
