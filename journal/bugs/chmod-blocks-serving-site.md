# `chmod -R` made a serving site refuse every export

- **Found by** an independent test of the refusal at restored sites.
- **Symptom.** Exports exited with 3 until a restart.
- **Cause.** It changes the anchor's status time, and the site stamped only once.
- **Fix.** The serving site stamps again if the anchor's inode is the one that it knows.
- **Test.** `test_change_of_permissions_does_not_make_a_serving_site_a_copy` in `tests/server/test_restrictions.py`.
