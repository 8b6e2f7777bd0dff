# `check` reported damage while runs were removed

**Found by.** An independent check of recorded requests.

**Symptom.** At an intact site, 5 of 96 checks under load said that tombstones had been repaired, and one that a result
was lost.

**Cause.** A removal wrote one copy of its tombstone and left the others to a later pass. `check` also listed the runs
before it looked for their results.

**Fix.** All copies are written at once, under the lock that excludes repairs. Only the first has to succeed. `check`
lists the runs again before it reports a loss.

**Test.** `test_new_tombstone_is_not_reported_as_damage` in `tests/site/governance/test_erasure.py`.
