# The refusal of a column showed that one donor has a value

**Found by** a review of [the tests' history](weakened-privacy-tests.md).

**Symptom.** A column in which one whole donor is infected was refused, while that of a healthy cohort was released.

**Cause.** The test of donor attributes also counted the values that are below the floors.

**Fix.** The tests omit a donor whose cells mostly have such values, if it is the only one. That donor never has enough of a meta-cell to suppress the others' label. Two donors can, so their values still cause
a refusal, and so does a cohort in which the other donors are too few for any label.

**Tests.** `test_value_of_few_cells_or_one_donor_does_not_show_in_labels`, and `test_value_of_one_whole_donor_causes_no_refusal_but_those_of_two_do`.

**Cost.** None.
