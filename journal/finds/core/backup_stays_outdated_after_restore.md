# After a restore, backups to the same file are refused for a loss that the file shares

**PROMISE,** minor. **An ordinary fault:** a site is restored without its mirror, and had received labels or genes after its backup.

**Promise.** docs/backup.md: the existing file stays, with exit code 2, "if the node has lost something that the existing file holds".

**Steps.** Back up a site, transfer labels to it, lose its disks, and restore that backup. The site catches up and completes a new
run. Each `backup` to the same file now exits with 2: "the node is damaged ... Repair or restore the node". The file never held
those labels, and the node has just been restored from it. A scheduled backup therefore lacks all later results, until the
researcher repeats the request, the run is removed or the operator chooses another output. After a withdrawal at the sender, the
request cannot be repeated.

**Cause.** `list_new_losses` (`deploy/backup_losses.py`) counts every entry of `current.losses` that `previous.losses` lacks, without
asking whether the previous backup has that result or release.

**Control.** Without the transfer, the backup exits with 0.

**Repeated** in the script, and in 3 of 12 backups under `load.py --faults restore`.

**Fix.** Keep the existing file only for a loss of which it has a copy. Otherwise replace it, name the losses and exit with 1.
