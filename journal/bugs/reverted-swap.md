# Undoing a wrong correction after a withdrawal was refused

- **Found by** a model of a steward's histories.
- **Symptom.** The source gave the same digest as a version from which the wrong correction had erased a donor.
- **Cause.** An erasure from a digest is final, because the servers and the runs hold it.
- **Fix.** If corrections have returned every erased donor of that digest, the new dataset gets another one: its
  description names the digest that it replaces. The catalog keeps the first digest, so that a lost dataset can be
  prepared again.
- **Tests.** `tests/site/donors/test_histories.py`, `tests/site/donors/test_corrections.py`.
- **Cost.** One field of the catalog.
