# `check` called an audit log intact that had lost an entry

- **Found by** an independent test of the site's disks.
- **Symptom.** After a flipped bit in the mirror and the loss of the data directory, `site audit` omitted a release without a
  word.
- **Cause.** The reader dropped corrupt lines, so two copies that lacked the same line were equal.
- **Fix.** A segment keeps its corrupt lines unless the intact ones of both copies account for their bytes. `check`, `backup` and
  `site audit` report it.
- **Tests.** `test_audit_line_without_an_intact_copy_stays_reported` in `tests/site/storage/test_stores.py`, and
  `tests/site/governance/test_audit_log.py`.
- **Cost.** `site audit` reads the log once more.
