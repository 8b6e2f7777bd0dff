# An earlier version without donors escaped withdrawals

- **Found by** an independent test of a steward's commands.
- **Symptom.** `site donors assign` skipped a version with other values or fewer cells, or refused. A superseded dataset
  of 0.4.0 could not be assigned at all. Their runs kept the person or stopped exporting.
- **Cause.** Only a version whose values were a prefix of the current one's got donors.
- **Fix.** Each version gets donors from its own stored column, corrected by the cells that it shares with the current
  one, and is partitioned by them. The migration and a withdrawal do the same. A version that cannot be attributed is
  blocked once a person of its name withdraws.
- **Tests.** `tests/site/donors/test_histories.py`, `tests/site/donors/test_corrections.py`.
- **Cost.** None.
