# A withdrawal skipped a small subset

**Found by.** An independent test of access control.

**Symptom.** A dataset with every 13th cell kept 59 cells of the donor.

**Cause.** Matches below a tenth of the donor's cells were discarded as chance.

**Fix.** The number of chance matches is estimated from the datasets' own repeated cells, also for later preparations.
See [the rule](../withdrawal-coverage.md).

**Test.** `test_subset_with_two_cells_of_the_donor_is_covered` in `tests/site/governance/test_withdrawal_coverage.py`.
