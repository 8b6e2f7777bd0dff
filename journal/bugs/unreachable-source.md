# A source that the site's user could not reach counted as deleted

- **Found by** an independent test of daily use.
- **Symptom.** After a label was corrected in a private directory, a transfer delivered the old one to about 400 cells.
- **Cause.** `PermissionError` was read as absence.
- **Fix.** Only a missing file on a mounted volume is deleted. Any other error refuses transfers, filters and
  withdrawals, and names `site detach-source`.
- **Tests.** `tests/site/storage/test_unreachable_sources.py`.
- **Cost.** A site whose user cannot read its sources needs `site detach-source`. The catalog stores each file's mount
  point.
