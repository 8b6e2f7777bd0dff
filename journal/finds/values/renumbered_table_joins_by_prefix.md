# A renumbered table is joined if one file's name is a prefix of another's

**Kind:** WRONG. Release 0.5.0 joins it too. The rule for filtered tables reopens this case.

**Promise.** A table may omit cells with consecutive ids only if the gaps remain (`docs/formats.md`).

**Steps.** Read `tonsil.csv` and `tonsil_2.csv` with `CellID` from 1. The table has the filtered cells of `tonsil`, numbered again, and all cells of `tonsil_2`. Exclude the cells without a row.

**Result.** `site inspect` accepts the table, so the cells of `tonsil` get other cells' annotations.

**Cause.** `CellMetadata._has_filtered_ids` in `datasets/sources/cell_metadata.py` selects a file's cells by the prefix `tonsil_`. That includes `tonsil_2_1`, so the ids do not look consecutive.

**Control.** With `spleen.csv` as the second file, the table is refused.

**Test.** `test_renumbered_ids_of_one_file_are_refused`.
