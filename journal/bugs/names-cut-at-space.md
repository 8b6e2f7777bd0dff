# Cell names of two numbers were cut at their space

**Found by** an independent test of the clients.

**Symptom.** A list of barcodes with the lines `1 1` and `1 2` gave the cells `1` and `1-1`, so the R recipe's metadata was
refused.

**Cause.** A list was split at spaces if every line started with a number, as R's `write.table` writes it.

**Fix.** It is split only if those numbers are distinct, as row numbers and ids are.

**Tests.** `test_names_of_an_image_and_an_object_keep_their_space` in `tests/datasets/sources/test_cell_identity.py`.

**Cost.** None.
