# A successor lost a person who had not withdrawn

**Found by.** An independent test of access control.

**Symptom.** After P1 had left one cohort, the next successor of an unrelated cohort silently lacked its own P1.

**Cause.** Every withdrawn id was excluded from every preparation.

**Fix.** An automatic successor excludes only the ids that were withdrawn from its predecessor.

**Test.** `test_successor_keeps_the_person_with_an_id_withdrawn_from_another_cohort` in
`tests/site/governance/test_withdrawal_successors.py`.
