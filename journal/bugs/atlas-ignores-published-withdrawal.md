# An atlas showed no notice of a withdrawal

- **Found by** an independent test of atlases. The other sites' exports were found by a review of every path against
  every check.
- **Symptom.** After `site withdraw --publish` at a stopped site, the status had no notice and `atlas update` kept the
  dataset. The export of a site that was no partner had no notice either, although its axes used the dataset.
- **Cause.** Notices came only from the records that a serving site signs, and reached only a run's two sites.
- **Fix.** A server applies the withdrawals that it holds to the catalog and to an atlas's status, and tells an export
  whether any concerns it. A client applies those of all servers that answer. `--publish` also sends them to the servers
  that are no holders.
- **Tests.** `test_withdrawal_of_a_stopped_site_shows_in_the_status_and_in_the_exports_that_depend_on_it` in
  `tests/simulator/cluster/test_atlas_gates.py`, and `tests/system/test_custody.py` for the catalog.
- **Cost.** None.
