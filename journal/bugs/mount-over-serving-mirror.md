# A volume that returned under a serving site hid its files

- **Found by** an independent test of the site's disks.
- **Symptom.** The site wrote to the new mount, and `run remove` left the result below the mount point.
- **Cause.** Only a write directly in the pinned root checked the pin, and no deletion did.
- **Fix.** Every write and deletion below a pinned root checks it.
- **Tests.** `test_process_changes_nothing_in_a_volume_that_covers_its_directory` in `tests/site/storage/test_volumes.py`.
- **Cost.** One `stat` for each check.
