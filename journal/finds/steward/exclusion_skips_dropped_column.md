# `--drop-annotation` disables an exclusion

**Kind:** LEAK.

**Promise.** "Every later import applies each `--exclude` that an earlier one had", and "a further exclusion also applies to the
stored cells of the other batches" (`docs/cell-store.md`).

**Steps.** A tenth of the cells of two batches have `consent=no`.

1. Prepare the first with `--drop-annotation consent`, and add the second.
2. Repeat the first with `--exclude consent=no`. The 252 such cells of the second stay shared.

With `--variant new-column`:

1. Prepare the first without that column, and add the second with `--exclude consent=no`.
2. Give the first file the column, and repeat it with `--drop-annotation consent`. Its 252 such cells stay shared.

Each command exits with 0 and gives no warning about the exclusion. `check` reports nothing either.

**Cause.** `find_excluded_cells` in `site/commands/stored_exclusions.py` treats a column that was not stored like one without
such cells. In the variant, `inherit_source_options` in `declarations.py` relies on that function, because it considers only the
columns that earlier commands have dropped.

**Control.** Without `--drop-annotation`, both histories leave the 4,496 cells with consent.
