# An unescaped delimiter truncated a stain

Found by an independent test of the readers. `CD16/CD56` became `CD16` and hid the spillover matrix.

**Cause.** The delimiter shifted all later keywords and values, and nothing checked them.

**Fix.** The file is refused, with the text in question.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_unescaped_delimiter_is_refused`
