# The advised `detach-source --file` detaches every batch of a shared table

**Kind:** WRONG.

**Promise.** `--file` detaches "only the batch that has this file". A changed source delays every withdrawal
(`docs/cell-store.md`).

**Steps.**

1. Prepare and add two batches with one `--cell-metadata` table, and edit the table.
2. Repeat the first batch. A withdrawal is refused with the same text as before, which does not name the second batch.
3. Run the advised `site detach-source tissue --file grades.csv`. It prints that the dataset no longer depends on that table.
4. Correct a swap of P2 and P3 in `first.h5ad`, and withdraw P2.

The withdrawal ignores the correction, and erases the cells of P3 instead of those of P2.

**Cause.** `detach_source` in `site/storage/source_check.py` drops all files of each batch that has the path, also of the batch
that is up to date. `check_source_is_unchanged` advises the changed file, although it does not identify one batch.

**Control.** With a table for each batch, step 4 exits with 2.
