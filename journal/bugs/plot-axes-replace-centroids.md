# A metadata table's x and y replaced the source's centroids

**Found by** an independent test of the readers' fixes.

**Symptom.** With a cluster table whose `x` and `y` were a plot's axes, `obsm["spatial"]` had those instead of
`X_centroid` and `Y_centroid`. No release had this fault.

**Cause.** The [fix for stitched coordinates](metadata-coordinates-ignored.md) preferred any coordinate columns of the
table.

**Fix.** The table replaces a file's coordinates only with columns of the same names. Its own names are searched only if
the source has no coordinates.

**Tests.** `test_only_columns_of_the_same_names_replace_coordinates` in `tests/datasets/sources/test_cell_metadata.py`.

**Cost.** An array in `obsm` has no names, so no table replaces it, as in 0.5.0.
