# A restore erased cells whose donor had been corrected

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** After a restore, a run lost 400 cells that only a superseded version gave to the withdrawn donor.

**Cause.** The version with the lowest digest defined the person when the site repeated the withdrawal.

**Fix.** The newest version of the name defines the person, as in the command.

**Test.** `test_restore_keeps_the_cells_that_a_later_version_gives_to_somebody_else` in
`tests/site/governance/test_withdrawal_certainty.py`.
