# Cell names such as `1 17` are cut at the space

**PROMISE. Plain use:** `colnames(sce) <- paste(sce$ImageNumber, sce$ObjectNumber)`, and then the recipe of docs/r.md.

**Promises:** the recipe works as written, and `--cell-metadata` joins by cell name.

**Steps:** write a Matrix Market directory whose barcodes.tsv has the lines `1 1`, `1 2` and so on. The cells are read as `1`, `1-1`, `1-2`.
With the recipe's metadata.csv, the command exits with 2 and says "Correct the names", although both files have the same ones. Without
metadata, the wrong names are accepted, and none of them is a name of the R object. A directory that SingleCellExperiment 1.20 wrote gave the same error.

**Cause:** `read_list` (`datasets/sources/name_lists.py`) splits a list at spaces if every line starts with a number and a space, for R's
`write.table`. It does not check that those numbers are distinct.

**Control:** the names `1_1`, `1_2` are read and joined.

**Fix:** split only if the first fields are distinct, as row numbers and ids are.
