# Repeating an import of 0.5.0 excludes the first batch's donors for good

**Kind:** PROMISE, a regression from 0.5.0.

**Promise.** After a change of annotations or a move, repeating `site prepare` works (`docs/cell-store.md`), also for a
dataset of the previous release.

**Steps.**

1. With 0.5.0, prepare P1 to P6. Add a file with P1 to P12, and "leave out those donors with --exclude", as its refusal advises.
2. Upgrade. Edit an annotation in both files.
3. Repeat the second import with its own options, without `--add`. It exits with 0 and no warning.
4. Repeat the first import: "the matrix is empty: --exclude and --min-counts leave none".

The first batch can never be imported again under this name. `check` fails, because the dataset "has 2,502 cells ... although it
excludes" them, and its remedy is step 4. The edited source also blocks every withdrawal at the site until it is detached.

**Cause.** `inherit_source_options` in `site/commands/declarations.py` calls `_check_donor_exclusions` only with `--add`. Without
it, `record_exclusions` stores the exclusion for the name, although another batch keeps those donors. `list_exclusions` makes
its exception only for the exclusions of origins.

**Control.** Without step 3, or without the upgrade, step 4 succeeds.
