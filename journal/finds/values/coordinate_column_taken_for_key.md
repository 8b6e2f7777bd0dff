# One whole number makes a column of measurements a second key

**Kind:** PROMISE. A regression.

**Promise.** An ordinary table of cell metadata is joined by the column that lists the names.

**Steps.** Inspect an h5ad file with the names 1 to n, and a table of `CellID`, `X_centroid` and `Y_centroid`, in which one centroid is 412.0.

**Result.** The command exits with 2: "its columns 'CellID', 'Y_centroid' list cell names in different rows; keep only the right one". That remedy deletes the coordinates.
A text source is refused likewise if the table spells its id column differently, as `CELLID` or `Cell Id`. It takes a second or last column without a repeated value, so small tables are the likeliest.

**Cause.** `_restore_integers` in `datasets/sources/cell_metadata.py` now turns 412.0 into 412, and `_compare_keys` lets a column with one match contradict a column that lists every cell.

**Control.** With 412.5, the table is joined. Release 0.5.0 joins both.
