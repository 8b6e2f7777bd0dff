# A withdrawn donor returned as 17.0

**Found by.** An independent test of site governance.

**Symptom.** The next export had a float donor column and one gene less. It was prepared with all cells of the withdrawn
donor 17.

**Cause.** Ids were compared as exact strings.

**Fix.** Ids are compared like the spellings within one donor column, and the source's own spelling is excluded.

**Test.** `test_withdrawn_id_is_left_out_in_another_spelling` in `tests/site/governance/test_withdrawal_successors.py`.
