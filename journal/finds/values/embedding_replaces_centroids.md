# A metadata table's x and y replace the source's centroids

**Kind:** WRONG. A regression.

**Promise.** The columns of `--cell-metadata` replace "those of the same name" (`docs/formats.md`), and the user's coordinates are neither replaced nor lost.

**Steps.** Prepare a table with `X_centroid` and `Y_centroid`, with a cluster table whose columns `x` and `y` are the axes of a plot. Complete a run, and annotate.

**Result.** `obsm["spatial"]` has the plot's axes: (0.32, 0.25) for a cell at (2547.8, 1079.1). `site inspect` shows "those of the cell metadata" among its details, but has no warning.

**Cause.** `FileSource._read_all_coordinates` in `datasets/sources/file_source.py` prefers any coordinate columns of the table, whatever their names and rank. The source's `X_centroid` still is
an annotation, so nothing of that name was replaced.

**Control.** With the names `UMAP_1` and `UMAP_2`, the centroids stay. Release 0.5.0 keeps them in both cases.
