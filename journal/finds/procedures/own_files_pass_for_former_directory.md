# A steward's own `data/` passes for a former data directory

**Kind:** PROMISE, a regression of commit 6348357b. Following the message's remedy can delete source files.

**Promise.** A site exits with 3 only if a directory that it has used holds files (`docs/recovery.md`).

**Steps.** Give a site an external `data_directory` from the start. Keep sources in `data/datasets/` of the node directory. The site
does not start: "the site has also used north/data, which still holds its files ... move or delete the files". Deleting
`mount-points`, the remedy for files of another owner, changes nothing. Any other name of a store, such as `results`, should do the same.

**Cause.** `record_mount_points` in `site/state/volumes.py` always adds `data` and `mirror`, whether or not the site has claimed them.

**Smallest fix.** Add a default directory only if it has a `.data-of-*` or `.mirror-of-*` marker.

**Control.** The site starts with `sources/datasets/`, and with 0.5.0.
