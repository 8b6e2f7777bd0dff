# The coordinates of the cell metadata were ignored

**Found by** an independent test of inputs.

**Symptom.** The export had the source's positions within a tile, although the table had stitched ones under the same names.
Coordinates that were empty in the table's first 200 rows were lost.

**Cause.** The table was asked only if no file had coordinates, and only for columns with a number among the sampled rows.

**Fix.** The table's coordinates of the same names win, and `site inspect` says so. Only the rows of cells must hold numbers.

**Tests.** `test_coordinates_of_the_table_replace_those_of_the_source` and `test_coordinates_of_unusual_tables` in
`tests/datasets/sources/test_cell_metadata.py`.

**Cost.** None.
