# A former mirror kept withdrawn donors

- **Found by** an independent test of daily use.
- **Symptom.** A second copy of a deployed directory reset `mirror_directory`. The site built a new mirror, and a withdrawal
  exited with 0 while the second disk kept the donor.
- **Cause.** `mount-points` was overwritten with the configured directories.
- **Fix.** The record keeps a directory while it may hold erasable files, also one that a restore has left. Until then the site
  does not start, and an erasure exits with 3 and names it.
- **Follow-up.** An independent test of the fix found that a moved and linked mirror passed for a former one, and that a restore
  forgot a relative or unmounted one. A backup now lists the resolved directories with their mount points.
- **Tests.** `test_former_directory_is_named_until_it_is_deleted` and the next two in
  `tests/site/storage/test_former_directories.py`.
- **Cost.** Whoever moves a mirror has to delete the old one, or `mount-points`.
