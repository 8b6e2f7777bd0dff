# One file below a mount point passed for the volume

- **Found by** an independent test of the site's disks.
- **Symptom.** A site served without its mirror volume, and a withdrawal exited with 0.
- **Cause.** A volume counted as missing only if its directory was empty.
- **Fix.** The recorded mount point must be mounted, whatever the directory holds.
- **Tests.** `test_file_below_the_mount_point_does_not_pass_for_the_volume` in `tests/site/storage/test_volumes.py`.
- **Cost.** On a new machine with other mounts, `mount-points` has to be deleted.
