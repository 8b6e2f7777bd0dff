# Earlier runs transferred outdated labels after a source was sorted

- **Found by** an independent test of a steward's commands.
- **Symptom.** A corrected file in another order left the earlier version with its old labels, and with no comparison
  with the source. 5,000 partner cells got old labels.
- **Cause.** A version that could not take over the import's partitions was detached silently.
- **Fix.** It stays compared with the source. A column that differs for any of its cells becomes unusable in that
  version, and `site prepare` says so.
- **Tests.** `tests/site/commands/test_imports.py`.
- **Cost.** Those runs no longer transfer or filter by that column. The import reads both versions once more.
