# Files below a mount point escaped removals and withdrawals

- **Found by** an independent test of a site's storage.
- **Symptom.** A site that started before its mirror was mounted copied its datasets and results into the mount point.
  The mount then hid them for good. The data directory had the same fault.
- **Cause.** An empty directory counted as a replaced disk.
- **Options.** Refusing every empty directory would end the unattended recovery from a new disk. A volume's UUID changes
  with the disk too. Only whether anything is mounted there tells the two cases apart.
- **Fix.** `init`, `restore`, `check`, `site prepare` and every start record the mount points.
  The layout refuses an empty directory whose mount point has no
  volume, for the site and all its commands. Export and backup [read the other disk](unreadable-disk.md).
- **Test.** `tests/site/storage/test_volumes.py`.
- **Cost.** A site whose volume cannot be mounted stays down until its steward mounts another or deletes the record.
- **Not detectable.** A volume that the site has never seen mounted, or a bind mount within one file system. A serving
  site checks only at its start; its [lock](shared-data-directory.md) then prevents all but a lazy unmount.
