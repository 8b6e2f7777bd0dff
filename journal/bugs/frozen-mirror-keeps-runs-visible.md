# A blocked disk kept runs visible to an unlisted researcher

- **Found by** an independent test of the core.
- **Symptom.** While the mirror was frozen, the servers applied the catalog from before an edit.
- **Cause.** The site reported an outdated catalog only after a failed flush, not during one that blocked.
- **Fix.** If the catalog's task has waited for a second, and the catalog or the policy file has changed, the status
  says that the catalog is outdated.
- **Tests.** `test_catalog_does_not_count_while_a_blocked_disk_delays_an_edit` in
  `tests/simulator/cluster/test_shared_runs.py`.
- **Cost.** None without an edit.
