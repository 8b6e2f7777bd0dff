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
- **Second fix.** The record now also lists a directory without a volume, so a later mount over it is refused: the files
  cannot be prevented there, but they no longer stay unnoticed. A process pins the mount points that it has opened. After a lazy
  unmount no subdirectory exists, so the check is needed only where a directory or a file of the root is created, and
  costs a run nothing. Comparing `st_dev` instead would also refuse a new volume at the same mount point.
- **Not detectable.** A bind mount within one file system. Two directories that are only renamed look like a replaced disk; an
  earlier test did that, and now mounts. The [lock](shared-data-directory.md) prevents all but a lazy unmount.
