# Rows of `--donor-map` for later batches were discarded

- **Found by** an independent test of a steward's commands.
- **Symptom.** A batch added without the map registered four known persons as new ones, so two withdrawals missed their
  cells.
- **Cause.** `create_aliases` kept only the rows whose id was in the source.
- **Fix.** Every row becomes an alias in the source's cohort.
- **Tests.** `tests/site/donors/test_histories.py`, "map of an earlier batch".
- **Cost.** `site donors` lists the map's persons before they have cells, and their batch needs `--cohort`.
