# CD25 of the clone BC96 was dropped as a barcode

Found by an independent test of the readers. `match` listed it neither as linked nor as unlinked.

**Cause.** `BC` before a digit marked any known marker as a barcode.

**Fix.** Only ubiquitous markers can be barcodes.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_clone_is_no_sample_barcode`
