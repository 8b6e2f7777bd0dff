# A site with a full disk forgot a change of servers at its restart

- **Found by** a review of the ways in which a site can stay cut off.
- **Symptom.** After the replacement of its only server and a later restart, the site dialled only the removed one.
- **Cause.** A failed write of `servers.toml` was repeated only at the next change.
- **Fix.** Sites and shards repeat it until it succeeds.
- **Test.** `test_site_stores_the_membership_once_its_disk_has_space_again` in `tests/simulator/cluster/test_membership.py`.
