# A restore imports no cell if a dropped sheet column excludes missing values

**Kind:** PROMISE, a regression from 0.5.0.

**Promise.** A backup with the unchanged files that it lists restores the imported cells (`docs/backup.md`).

**Steps.** Prepare a sample sheet with `--exclude consent=no,NA --drop-annotation consent`. Take a backup, which omits the raw
values and lists the files. Lose both disks and restore it, with all those files unchanged.

`restore` cannot import the values: "the matrix is empty: --exclude and --min-counts leave none". `check` fails. The
automatic import after the loss of both copies uses the same code. The steward has to repeat `site prepare`.

**Cause.** `erase_sample` in `datasets/store/manifest.py` blanks each value of a column that is not stored, unless that value is
excluded. `yes` becomes an empty text, which is a missing value, so `Staging.repeat_import` excludes every sample. Release 0.5.0
kept the columns of exclusions.

**Control.** Without `--drop-annotation`, or with 0.5.0, the cells return.
