# A backup omits the cells of a dataset whose name starts with `preparing-`

**LOSS. Plain use,** with an unusual but valid name.

**Promise.** A backup holds the annotations, and with `--include-cells` all raw values (docs/backup.md).

**Steps.** The steward prepares `preparing-trial` and detaches its source. `backup --include-cells` exits with 0 and prints that it
"includes the raw values of 5,000 cells". The restored site has no file of that dataset's cell store, and `check` fails.

**Cause.** `_list_files` (`deploy/backup.py`) skips a directory with `SCRATCH_PREFIX` at any depth, and so `cells/preparing-trial`.

**Control.** Under the name `pilot-trial`, the cells are restored.

**Fix.** Skip only the scratch directories directly below the data and mirror directories.
