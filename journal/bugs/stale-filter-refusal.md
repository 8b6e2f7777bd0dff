# A corrected filter got the refusal of a cancelled run

**Found by** an independent test of the readers. A run was refused for a column that had been added since an earlier,
cancelled run.

**Cause.** It collected the abandoned job's result.

**Fix.** That of [the stale labels](stale-labels-after-interrupt.md), which also covers refusals.

**Test.** `test_refusal_of_an_abandoned_filter_does_not_outlast_a_correction` in
`tests/site/daemon/test_source_changes.py`.
