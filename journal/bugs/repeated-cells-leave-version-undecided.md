# A second withdrawal left the dataset's own earlier version undecided

**Found by** an independent test of [the comparison of file pairs](file-prefix-hides-normalized-copy.md), which caused it.

**Symptom.** With 12 files of numbered cells for each donor, the second withdrawal exited with 2.

**Cause.** Equal values give a cell to another donor only if no other cell has them. Repeated cells therefore stayed candidates,
and small groups of them correlated with the donor's cells of the same numbers.

**Fix.** Where two datasets overlap, a cell with the full name and the values of another donor's cell is no candidate.

**Test.** `test_repeated_cells_in_numbered_files_leave_an_earlier_version_decided`.
