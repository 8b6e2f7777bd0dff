# A crash in round 0 and an edit paused a run for ever

**Found by** an independent test of a site's storage. The site refused the edited filter, and then rejected its own
refusal because it had a checkpoint.

**Cause.** The two checks had different definitions of a started run.

**Fix.** A site checks a new run once and records its admission. Checkpoints cannot serve for that, because only one
site may have one.

**Test.** `test_admitted_run_keeps_its_cells_through_an_edit_and_the_loss_of_a_disk` in
`tests/site/daemon/test_source_changes.py`.
