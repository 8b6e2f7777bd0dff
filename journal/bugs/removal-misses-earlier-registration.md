# A restore undid the removal of a dataset that had been registered twice

- **Found by** an independent test of the fixes of restores.
- **Symptom.** After a declaration was changed back, the dataset removed and the site restored, its files stayed.
- **Cause.** A removal names registrations by their time, and the second registration had replaced the backup's.
- **Fix.** A registration keeps the times of those that it replaces, and a removal names them all.
- **Test.** `tests/site/daemon/test_renewed_registration.py`.
- **Limit.** A removal cannot name a version that an earlier restore has lost. Removing all earlier times instead would
  delete a new dataset after a step of the clock.
  Doing so only in a restored directory makes that rarer, not impossible. Following the predecessors would delete a
  successor that was prepared after the removal, and miss a dataset that was prepared again. The test file has an `xfail`.
