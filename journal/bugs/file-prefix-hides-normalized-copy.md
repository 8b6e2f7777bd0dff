# A withdrawal from several files missed a normalized copy

**Found by** an independent test of withdrawals.

**Symptom.** One dataset had a file for each donor, and another the merged, transformed and filtered cells. A withdrawal from the first
exited with 0, and a new run on the second exported the donor.

**Cause.** Cells with other values are paired by name, and the reader prefixes each name with that of its file.

**Fix.** The names are also paired without those prefixes. Every file may have the same names, so each id is tested alone, and a match
only makes the dataset undecided.

A first version used the usual limit of 0.1 on the [correlation of the noise](../withdrawal-coverage.md). Rows that are sorted by type
correlate too, so it would have blocked unrelated cohorts. The correlation must now exceed that of a pairing shifted by one row, by 0.1.

| Suspected donors of `mibi_dcis` in a transformed copy, as stored and sorted by type | The same donor | Another donor |
|---|---|---|
| First version | 122 of 122 | 144 of 570 |
| With the shifted pairing | 122 of 122 | 0 of 570 |
| The same with 100 cells of each donor | 121 of 122 | 2 of 570 |
| With 30 cells | 93 of 122 | 22 of 570 |

Whole names erase from 0.3 on, if two datasets have one path. The first 100 sorted rows of two donors reached 0.56, but 12 pairs of
sorted cohorts at one path reached at most 0.23 and lost no cell, so that rule is unchanged.

**Three or more files for each donor** still hid the copy, as an independent test of this fix found: a repeated name was paired with
its first row, so most pairs were wrong. If an id's files repeat a name, each pair of files is now tested too. With 12 sorted donors of
`mibi_dcis` in four files each, the copy of 12 was suspected instead of at most 2, and 0 of 132 other donors, down to 30 cells a file.

**Test.** `test_file_names_in_cell_names_do_not_hide_a_normalized_copy`, `test_several_files_of_each_donor_do_not_hide_a_normalized_copy` and
`test_unrelated_cohorts_whose_files_are_sorted_by_type_stay_usable` in `tests/site/governance/test_withdrawal_certainty.py`.

**Cost.** 2 to 6 ms for each pair of files with equal names, at about 20,000 cells. It was 65 ms without a first test of 100 cached rows.
