# A few unknown meta-cells left half of a tumour unmatched

**Found by** a test of mixed lineages, which failed when the pools changed. It had passed for 2 of 12 site secrets.

**Symptom.** The RNA site keeps its myeloid cells local, and 5% of the protein meta-cells are myeloid. The run leaves out another 38% to 61% as unclear, mostly tumour.

**Cause.** Every unclear meta-cell is left out once a tenth of a dataset lacks its lineage at the partner. Unknown meta-cells counted towards that tenth, although they are no evidence of any lineage.

**Fix.** Only called meta-cells count. Then 66% to 81% of the tumour cells are matched to tumour over the 12 secrets, instead of 27% to 74%. In the 1,479 runs of `overlap`, `traces` and `dim-markers`,
no verdict changes, and no further run is over a tenth wrong.

**Test.** `test_tumour_cells_are_matched_to_the_mixed_tumours`.

**Cost.** The algorithm version is 6.
