# After a killed backup, a site depends on the backup volume

**HANG and PROMISE. Ordinary faults:** a `backup` is killed, and the site cannot delete its temporary file.

**Promises.** After a kill, a node only has to be started again, and a status names a frozen disk (docs/recovery.md). A node's
commands work as root or as the service's user. `check` exits with 1 on a problem.

**Steps with `--variant frozen`.** A site and its backup are killed, and the backup volume then stops responding, like a
network file system. Both of the site's own disks work. The restarted site connects to no server until that volume thaws, and
its runs say only that it is unreachable. The script needs a loop device.

**Steps by default.** Root's backup into a directory of root is killed, at a site that runs as another user. That user's
`site withdraw` then exits with 3, "its deletion is incomplete", and so does each later `backup`, which writes nothing.
`check` exits with 0, although the temporary file of the backup stays.

**Cause.** `remove_scratch_directories` (`site/storage/scratch.py`) unlinks the output's temporary file without a timeout, while
it holds `scratch.lock`, and its first error ends the loop. `ErasureWorker.start_thread` calls it before the site connects.
`_complete_erasures_first` (`deploy/backup.py`) refuses a backup for that error once the site has any withdrawal.

**Control.** After a backup that has ended, all commands succeed, and the site starts with the volume frozen.

**Fix.** Delete files outside the site in a thread of their own, and go on after an error. Let `check` name such a file.
