# A column name could control other users' terminals

**Found by** an independent reading of the access code. A refused filter's column name was printed unescaped in the
run's reason.

**Cause.** Reasons quote the request, and were printed as stored.

**Fix.** A status escapes control characters in its reason when it is created or decoded, which covers stored reasons
and older servers. The command line escapes them in error messages too.

**Test.** `tests/protocol/test_text.py`.
