# `--exclude cluster=b` also excluded `B`

Found by an independent test of the readers. 1,000 cells were left out instead of 100.

**Cause.** Values were compared without case.

**Fix.** An exact match is preferred, and a warning names the spelling that is kept. Withdrawn donors still match in any
case.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_exclusion_keeps_another_letter_case`
