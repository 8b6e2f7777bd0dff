# A withdrawal erased a person of another cohort

**Found by.** An independent test of access control.

**Symptom.** Two cohorts with equal ids had been prepared from one path in turn. A withdrawal from the first erased 764
cells of the second.

**Cause.** An equal path was taken for an equal source.

**Fix.** A file is a common source only if it now holds the cells of both datasets. See [the
rule](../withdrawal-coverage.md).

**Test.** `test_other_cohort_at_the_same_path_is_listed_and_unchanged` in
`tests/site/governance/test_withdrawal_coverage.py`.
