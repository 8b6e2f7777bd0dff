# An excluded image of the withdrawn donor prevented the successor

**Found by** an independent test of a steward's ordinary edits.

**Symptom.** The dataset was unpublished with "column 'sample' has no value".

**Cause.** The donor's files were dropped unread, and the excluded value then looked like a misspelling.

**Fix.** A successor drops absent values from its exclusions, since it must have exactly the remaining cells. Any other
preparation drops only the values of the withdrawn donors' files.

**Test.** `test_exclusion_may_name_a_file_of_the_withdrawn_donor` in `tests/site/governance/test_withdrawal_exclusions.py`.
