# A withdrawal erased the same id of another cohort

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** An atlas of two cohorts, each with a P1, lost both people, and so did a copy of the second cohort.

**Cause.** The named dataset's donor column selected cells in any source that had it.

**Fix.** It selects cells only where it is the dataset's own donor column. Elsewhere they are undecided. See [the
rule](../withdrawal-coverage.md).

**Test.** `test_equal_id_of_another_cohort_in_an_atlas_is_not_erased` in
`tests/site/governance/test_withdrawal_certainty.py`.
