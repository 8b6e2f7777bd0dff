# Windows-1252 text was refused

Found by an independent test of the readers. The file had the word `Größe`.

**Cause.** Two adjacent non-ASCII letters were not among the accepted byte patterns.

**Fix.** They are accepted.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_adjacent_letters_in_windows_1252`
