# Repeating one batch could drop another

- **Found by** an independent test of the rules for imports, before their release.
- **Symptom.** Two visits had the same cell names and donors, and repeating the second replaced both. Repeating an
  import of 0.5.0 with its `--exclude` of the stored donors made their batch impossible to import.
- **Cause.** Equal names counted although the file and the values identified another batch. Only `--add` checked the
  exclusion.
- **Fix.** Names identify a batch only if nothing else does, and a source replaces several batches only if it has their
  files or most of their cells. No import excludes a donor whom another batch keeps.
- **Tests.** `tests/site/commands/test_additions.py`.
- **Cost.** None.
