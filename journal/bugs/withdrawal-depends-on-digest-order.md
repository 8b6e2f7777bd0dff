# What a withdrawal covered depended on the order of digests

**Found by.** An independent test of access control.

**Symptom.** A dataset that overlapped only a third one kept 390 of the donor's cells if its digest sorted first.

**Cause.** Each dataset was searched once.

**Fix.** The search repeats until it adds no cell. The tombstones follow in reverse order of discovery, so that a kill
leaves the datasets that lead to the others unredacted.

**Test.** `test_dataset_that_overlaps_only_a_covered_one_is_covered_after_any_kill` in
`tests/site/governance/test_withdrawal_coverage.py`.
