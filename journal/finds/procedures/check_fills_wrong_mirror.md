# `check` and `backup` fill a mirror that the site has refused

**Kind:** PROMISE, a regression from 0.5.0. Raw cells and the secret are also copied to a directory that nobody chose.

**Promise.** If `node.toml` names another directory and the former one holds files, the site and its commands exit with 3.
The remedy is to set it back, or to move or delete the files (`docs/recovery.md`).

**Steps.** Let `mirror_directory` change, as when a second copy of a deployed directory resets it to `mirror`. Run `check`,
or let the nightly `backup` run, which exits with 0. Either repairs the new directory from the data directory. Set
`mirror_directory` back. The site now exits with 3 because of the *new* directory, and again advises to set it back. After an
intended change, `mv OLD/* NEW/` fails with "Directory not empty". Both messages offer to delete `mount-points`, which
leaves a copy of the cells that no withdrawal reaches.

**Cause.** `_run_checks` in `deploy/diagnosis.py` continues with the repairing checks after `storage` has failed.
`_repair_files` in `deploy/backup_losses.py` does not call `check_former_directories`.

**Smallest fix.** Skip the repairs in both while `record_mount_points` returns a description.

**Control.** After a refused `site serve` instead, setting it back works.
