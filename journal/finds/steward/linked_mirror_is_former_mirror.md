# A mirror behind a new symbolic link counts as a former mirror

**Kind:** PROMISE, a regression from 0.5.0. Following the message's remedy is a LOSS of the second copy.

**Promise.** A site exits with 3 only if `node.toml` names another directory and the former one holds files
(`docs/recovery.md`).

**Steps.** Prepare a dataset. Move the mirror to a larger disk, and leave a symbolic link at its old path. `node.toml` is
unchanged. `site serve` and `site withdraw` exit with 3, and `check` fails: "the site has also used OLD, which still holds
its files ... move or delete the files". OLD is the link, so those are the files of the mirror in use. The other
remedy, setting `mirror_directory` back, does not apply. Only deleting `mount-points` helps, which the message reserves for
a lost disk or another copy's files. The data directory goes through the same code.

**Cause.** `record_mount_points` in `site/state/volumes.py` compares the recorded paths with the resolved current ones,
but does not resolve the recorded ones again. `_may_hold_erasable_files` then follows the link.

**Control.** Editing `node.toml` instead of creating the link passes, and so does the link with 0.5.0.
