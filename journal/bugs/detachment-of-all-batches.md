# Reusing one file name ended the comparison for every batch

- **Found by** an independent test of the rules for imports, before their release.
- **Symptom.** After the advised `site detach-source`, a corrected id in the first batch's file no longer stopped a
  withdrawal.
- **Cause.** The command knew only whole datasets.
- **Fix.** `--file` selects the batch, and every refusal that concerns one of several batches names it.
  A sample sheet or metadata table, which batches can share, is detached alone.
- **Tests.** `tests/site/commands/test_additions.py`.
- **Cost.** None.
