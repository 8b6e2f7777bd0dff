# After two withdrawals, the lineages could not be corrected

**Found by.** An independent test of access control.

**Symptom.** `site prepare` with other lineages was refused as having other options.

**Cause.** The comparison included the exclusions of withdrawals, whose order and presence vary.

**Fix.** It ignores them, and the files that a withdrawal has dropped.

**Test.** `test_lineages_can_be_corrected_after_withdrawals` in `tests/site/governance/test_withdrawal_successors.py`.
