# NA in a label map became an atlas label

**Found by** an independent test of inputs.

**Symptom.** 401 of 3,000 cells got the label "NA" from a map that R had written. A donor map would have joined all its `NA`
persons into one.

**Cause.** Each caller of `read_records` converted missing values itself, and two did not.

**Fix.** `read_records` converts them. Only the `column` field of a panel stays verbatim, because a channel can be named
`NA`. A label map may also have a column of notes.

**Tests.** `test_missing_values_of_r_are_empty_fields_in_every_small_table` in `tests/datasets/sources/test_input_errors.py`.

**Cost.** None.
