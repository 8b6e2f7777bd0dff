# An export called a recoverable run unknown

- **Found by** an independent test of the site's log.
- **Symptom.** After the loss of both disks, `site export` exited with 2 until the site had pulled its records.
- **Cause.** The export got the servers' copy, but ignored it if the site had none.
- **Fix.** It exits with 3 if a server holds the run. A prefix or a name is unknown only at a site that has caught up.
- **Tests.** `test_run_that_only_the_servers_hold_is_not_called_unknown` and
  `test_prefix_is_unknown_only_at_a_site_that_has_caught_up` in `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** None.
