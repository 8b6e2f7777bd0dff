# A compressed h5ad file got an error about a plugin directory

**Found by** an independent test of inputs.

**Symptom.** For Zstandard, the error named neither the compression nor a remedy.

**Cause.** HDF5's text was passed on.

**Fix.** After a read error, the filters that the file uses and HDF5 lacks are named, with two remedies.

**Tests.** `test_unavailable_compression_is_named` in `tests/datasets/sources/test_input_errors.py`.

**Cost.** None.
