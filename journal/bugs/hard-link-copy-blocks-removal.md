# After a hard-link copy, a stopped site removed nothing

- **Found by** a review of the directory markers.
- **Symptom.** `site remove-run` refused until the site had served again.
- **Cause.** The original and its copy were told apart by the inode of a file, which they share.
- **Fix.** The inode is that of the marker's directory.
- **Tests.** `test_stopped_site_removes_after_a_hard_link_copy` in `tests/simulator/cluster/test_replaced_directories.py`.
- **Cost.** The site records the new inode when it first serves after its upgrade.
