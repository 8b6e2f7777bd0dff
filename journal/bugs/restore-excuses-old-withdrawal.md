# A restored site forgot a withdrawal of release 0.4.0

- **Found by** an independent test of upgrades.
- **Symptom.** It repeated one of two lost withdrawals, counted as caught up, and shared the other donor again.
- **Cause.** One resolved key excused every key of a dataset that the site lacked.
- **Fix.** The site applies the keys that it can resolve, and waits for `site confirm-withdrawals` while any other
  remains.
- **Tests.** `tests/site/migration/test_persons.py`.
- **Cost.** A site that has lost two withdrawals of 0.4.0 from one dataset also waits, because it lacks the first
  successor.
