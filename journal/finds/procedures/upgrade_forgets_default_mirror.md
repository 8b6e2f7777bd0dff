# An upgraded site does not know its former default mirror

**Kind:** LEAK, in data that 0.5.0 has left.

**Promise.** No erasure may miss a copy (`docs/recovery.md`).

**Steps.** With 0.5.0, run `init site` without `--mirror`, and prepare a dataset. Set `mirror_directory` to a second disk, and
start the site, which fills the new mirror. Upgrade, and withdraw a donor. The command exits with 0 and `check` names no
directory, while `mirror/` inside the node directory keeps all of the donor's raw values.

**Cause.** 0.5.0 overwrote `mount-points` with the configured directories, and `record_mount_points` in
`site/state/volumes.py` knows only that file.

**Smallest fix.** Always pass the node directory's `mirror` and `data` as former directories, if `is_directory_of` holds. For
other paths, the changelog has to tell stewards to delete the mirrors that they stopped using before 0.6.0.

**Control.** If the setting changes after the upgrade, the withdrawal exits with 3 and names the directory.
