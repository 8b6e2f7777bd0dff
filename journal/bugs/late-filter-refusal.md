# A misspelled filter value was refused only after the preparation

Found by an independent test of a new user's routine. `match` prepared both files before it refused the value, with a
message that did not name it.

**Cause.** The early check of names covered the filter's column but not its values.

**Fix.** It also reads that column's values, and lists them: the custodian holds both files. A value that exists but is
below the floors still needs the preparation.

**Test.** `test_misspelled_filter_value_is_refused_before_the_preparation`.
