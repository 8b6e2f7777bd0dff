# A patient column named ID replaced the barcodes

**Found by** an independent test of inputs.

**Symptom.** The export's cells were `P3`, `P2`, `P2-1`, and could not be joined to the user's cells. Separately, a Parquet
file that Arrow had filtered was numbered from the range of its unfiltered frame.

**Cause.** The first column with an id-like name was taken, however few values it had. The range's length was not compared
with the rows.

**Fix.** A column that repeats within an image yields to a distinct one. Row numbers replace only a column whose name does
not say that it identifies cells, because repeated barcodes are still better names. Numbered repetitions cause a warning. A
range of another length is ignored, as pandas does.

**Tests.** The first three tests of `tests/datasets/sources/test_cell_identity.py`.

**Cost.** Such files get other cell names when they are imported again.
