# `check` fails for cells that an exclusion keeps

**Kind:** WRONG, a regression from 0.5.0.

**Promise.** `check` reports only damage that exists, and its remedy works.

**Steps.** Prepare a source whose column has `low` and `Low` with `--exclude grade=low`. The command warns that it keeps the
cells with `Low`. `check` then exits with 1: the dataset "has 1,000 cells ... although it excludes grade=low". It advises
repeating the import and removing runs. The repetition changes nothing, and removing runs loses correct results.

**Cause.** `_describe_excluded_cells` in `site/governance/person_checks.py` applies `find_excluded_codes` to the stored column.
That function ignores letter case if no category has the given spelling, which after the exclusion is always so.

**Control.** With `high` instead of `Low`, or with 0.5.0, `check` passes.
