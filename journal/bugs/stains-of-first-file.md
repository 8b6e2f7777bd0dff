# The first file's stains named every file's dyes

Found by an independent test of the readers. In a second HALO table with other dyes, CD20 was read as CD3 (label
accuracy 0.21).

**Cause.** Columns of different files were identified by name alone.

**Fix.** Stain, detector and feature type identify a column too. A panel file cannot name a column that differs between
files, and the draft omits it.

**Test.** `tests/datasets/sources/test_several_files.py::test_each_file_names_its_own_dyes`
