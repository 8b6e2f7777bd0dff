# The global coordinates of a MuData file were lost

**Found by** an independent test of inputs.

**Symptom.** A file with `mdata.obsm["spatial"]`, or with `x` and `y` in `mdata.obs`, was read without coordinates and
without a warning.

**Cause.** The reader looked only at the modality.

**Fix.** It falls back on the root, whose rows it finds as it does for annotations.

**Tests.** `test_global_coordinates_of_mudata_follow_the_cell_names` in `tests/datasets/sources/test_cell_identity.py`.

**Cost.** None.
