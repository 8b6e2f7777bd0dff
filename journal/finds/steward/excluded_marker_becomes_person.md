# An excluded marker in the donor column takes a person's cells

**Kind:** LEAK, new since excluded rows correct stored ids.

**Promise.** A withdrawal erases the person's cells (`docs/governance.md`). A further `--exclude` is a routine
(`docs/cell-store.md`).

**Steps.**

1. Prepare a source, and complete a run.
2. Overwrite the id P2 with `consent revoked`, and repeat the preparation with `--exclude "donor=consent revoked"`.
3. The import refuses these cells as another person's. Pass the advised `--reassign-donors`.
4. Withdraw P2 by the cohort.

Step 3 prints that the cells now belong to `consent revoked`. Step 4 exits with 0 and reports no affected run. The run still
exports all 417 cells of P2. Marking a twentieth of each donor's cells as `contaminated` gets the same refusal and advice.

**Cause.** `read_unfiltered_source` in `site/donors/excluded_cells.py` takes every excluded value for a person's id, unless it
is a known placeholder such as `doublet`.

**Control.** If the rows of P2 are deleted instead, the withdrawal erases them from the run. Release 0.5.0 refuses steps 2 and 4.
