# A file's own column `sample` replaces the file's name, so visits count as donors

**LEAK. Plain use:** one file for each patient, as in docs/input.md, with an ordinary column `sample`.

**Promises:** "Each file's name prefixes its cell names and is the annotation `sample`" (docs/input.md). Every outgoing value rests on three donors.

**Steps:** `P1.h5ad` and `P2.h5ad` have the column `sample`, with `baseline`, `week4` and `week12`. Run
`site prepare P1.h5ad P2.h5ad --donor-column sample`. It exits with 0, without a warning: "6,310 cells of 3 donor(s)", all in shared
meta-cells. Two persons have met the floor of three, the registry lists the visits as persons, and P1 cannot be withdrawn.
With more patients, nothing keeps one patient's three visits from forming a shared meta-cell or a pool.

**Cause:** `_read_column_parts` and `_find_text_column` (`datasets/sources/file_source.py`) prefer a file's column to `part.sample.name`.
The choice is made for each file, so a dataset can also mix both meanings.

**Control:** with that column named `visit`, the command exits with 2: "too few donors: column 'sample' has 2".

**Fix:** refuse `sample` as a donor column of several files if a file has such a column and it differs from the file's name. Name
`--name-pattern` and `--samples` as the remedies, and state the precedence in the manual.
