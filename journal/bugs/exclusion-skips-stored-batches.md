# A further exclusion left the matching cells of other batches shared

- **Found by** an independent test of the rules for imports, before their release.
- **Symptom.** `--add --exclude image=3` succeeded, and only `check` named the first batch's cells. If that batch lacked
  the column, it could not be repeated.
- **Cause.** Exclusions were applied only while a source was read.
- **Fix.** An import also drops the stored cells that the name's exclusions match, and prints their count. `--add`
  refuses a new exclusion that would do so, because it may be meant for the added files. A batch that never had the
  column is repeated without it.
  If `--drop-annotation` has kept the column out of the store, that batch is read from its source again, or the
  exclusion is refused.
- **Tests.** `tests/site/commands/test_additions.py`.
- **Cost.** Such a batch is written again, and backups include its values until it is repeated.
