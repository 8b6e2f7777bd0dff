# A donor of two batches cannot be excluded

**Kind:** PROMISE.

**Promise.** "A further exclusion also applies to the stored cells of the other batches" (`docs/cell-store.md`).

**Steps.** P3 has cells in both batches. Repeating either source with `--exclude donor=P3` exits with 2. The refusal advises
omitting `--add`, which was not passed, and the exclusion itself. Only deleting the rows from both files remains.

**Cause.** `_combine_with_current` in `site/commands/plans.py` calls `check_donor_exclusions` for every repetition, before
`drop_excluded_cells`. The refusal is deliberate, but the manual states it only for `--add`.

**Control.** If only the first batch has P3, the exclusion succeeds.
