# A spillover matrix with other names was skipped

Found by an independent test of the readers. `B530/30-A` beside `B530_30-A` left the values uncompensated, without
notice.

**Cause.** Every unknown name was taken for a parameter that FlowJo had compensated.

**Fix.** Names match without punctuation, and by `$PnS`. One that matches nothing, not even with `Comp-`, is reported.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_spillover_names_in_other_spellings`
