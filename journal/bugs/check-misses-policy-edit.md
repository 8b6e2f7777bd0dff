# `check` did not report a policy edit that the servers lacked

- **Found by** a review of the documented limits.
- **Symptom.** It passed without a remark while a restore would have undone the edit, and also at a site that had lost
  one.
- **Cause.** It never asked the servers.
- **Fix.** It compares the policy with their keys. It fails on a lost edit, and warns of one that most servers lack,
  because checking an edit before the start is the normal order.
- **Test.** `test_check_reports_an_edit_that_the_servers_or_the_site_lack` in
  `tests/simulator/cluster/test_restrictions.py`.
