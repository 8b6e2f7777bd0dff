# One whole number made a column of measurements a second key

**Found by** an independent test of the readers' fixes.

**Symptom.** A table of `CellID` and centroids was refused, because the centroid 412.0 was also a cell's name. No
release had this fault.

**Cause.** Any column without repetitions and with one match could contradict the key.

**Fix.** A column of numbers that is not named like an id contradicts nothing if it has fractions, or lists fewer cells
than a column that is named like a cell id.

**Tests.** `test_measurement_that_equals_a_cell_name_is_no_key` in `tests/datasets/sources/test_cell_metadata.py`.

**Cost.** None.
