# A change of servers lost cancellations after a site had restarted

- **Found by** an independent test of the servers' core.
- **Symptom.** Up to 12 of 20 cancelled runs later succeeded.
- **Cause.** A repeated deployment wrote the new servers into every `node.toml`. One restarted site made
  `change-servers` take them for earlier holders, so it skipped part of the copy.
- **Fix.** A deployment keeps the list of servers, the command subtracts the added ones, and every cancellation is also
  at a site.
- **Test.** `test_repeated_deployment_changes_addresses_but_not_the_list_of_servers` in
  `tests/deploy/test_deployment.py`. The ported reproduction cancels with one site, deletes that site's records, and
  deploys again after the change.
- **Cost.** A site that misses the replacement of all its servers needs a new `node.toml` or `servers.toml`.
