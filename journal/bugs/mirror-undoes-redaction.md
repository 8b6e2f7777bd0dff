# A returning mirror undid the redaction of a result

Found by an independent test of withdrawals. A mirror that was mounted after a withdrawal overwrote the data directory's
redacted result, until the site redacted it again.

**Cause.** Of two intact copies, the mirror's was always used.

**Fix.** Of two copies of one version, the one with fewer remaining values is used.

**Test.** `tests/site/storage/test_redacted_copies.py`
