# An object that is annotated with all genes cannot be saved, and the attempt destroys its file

**LOSS. Plain use:** an RNA site with 5,000 genes, as `simulate` writes it.

**Promise:** `annotate` documents `genes="*"`, the tutorial saves the annotated object with `write_h5ad`, and docs/results.md
recommends h5ad for thousands of genes.

**Steps:** `impute_genes(run_id)`, `annotate(cells, "north", run_id, genes="*")` and `cells.write_h5ad(path)`. `annotate` does not warn.
The write raises "Unable to synchronously create attribute (object header message is too large)". It has truncated `path` by then,
so a user who saves in place is left with a file that `read_h5ad` cannot open. The message does not say that the number of genes is the cause.

**Cause:** `copy_fields` (`results/annotate.py`) stores a DataFrame with a column for each gene, here 4,792. anndata lists the columns in
one HDF5 attribute, which holds about 4,090 names. `_write_h5ad` (`results/export.py`) avoids that limit for fedmatch's own files with `libver`.

**Control:** 4,000 genes are saved. The failure is the same with anndata 0.12.19 and 0.14.0.

**Fix:** from 4,000 columns on, store an array and put the names into `uns`; or refuse, and name Zarr and `site export`.
