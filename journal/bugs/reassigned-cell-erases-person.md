# One reassigned cell erased another person

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** A second demultiplexing had moved one of the donor's cells to a person whom the named dataset lacks. All of that
person's cells were erased.

**Cause.** One shared cell identified an id.

**Fix.** An id is the donor's only if it is the named one, in a donor column of the same name. Otherwise only the shared cells
are erased, and the dataset is undecided.

**Test.** `test_reassigned_cell_does_not_erase_the_person_whose_id_it_has` in `tests/site/governance/test_withdrawal_evidence.py`.
