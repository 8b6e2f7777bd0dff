# The migration linked two strangers from one path

- **Found by** an independent test of upgrades.
- **Symptom.** Two cohorts with equal ids and row numbers had been prepared in turn from `incoming.h5ad`. A withdrawal
  from one erased 550 cells of the other.
- **Cause.** An equal path counted as proof of equal ids.
- **Fix.** It does only if both datasets were verified against the same content. Otherwise the donors are suspected,
  which is reversible. `check` lists the earlier links that share no cell.
- **Tests.** `tests/site/migration/test_persons.py`.
- **Cost.** None.
