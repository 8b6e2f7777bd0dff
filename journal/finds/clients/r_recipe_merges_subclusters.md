# The R recipe merges the subclusters 1.1 and 1.10

**WRONG. Plain use:** a transferred column with labels of the form `PARENT.CHILD`, and ten or more children.

**Promise:** the recipes of docs/r.md work as written, and a cell gets the label of its pair.

**Steps:** transfer the labels `1.1` to `1.11`, and import the result with `read_result`. The export and the CSV file are right. In R,
`match_label` is numeric, and every cell with `1.10` has `1.1`, without a warning. In `teaseq`, that joins the naive CD4 T cells with another
type. It also happened in a complete round trip from Seurat 5.5.1 to SingleCellExperiment 1.20.

**Cause:** `read_result` in docs/r.md gives `colClasses` only for `cell`, so `read.csv` converts each label column that looks numeric or logical.

**Control:** the labels `1_1` to `1_11` arrive unchanged.

**Fix:** read the label columns and `match_lineage` as text. Convert `match_local` too, which is the text `False` after pandas' `to_csv`.
