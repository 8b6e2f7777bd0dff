# A site exported a replaced or removed atlas as the current one

- **Found by** an independent test of requests under faults. The removal's case was found by a review of every path
  against every check.
- **Symptom.** A stopped or reverted site exported version 1 without a notice after a confirmed update. After `atlas
  remove`, it still exported the atlas's runs.
- **Cause.** No export asked the atlas's servers.
- **Fix.** The export merges their parts with the site's. It exits with 3 if the site lacks the newest version, and with
  2 after a removal.
- **Tests.** `test_stopped_site_exports_no_replaced_version_as_the_newest` and
  `test_stopped_sites_export_neither_a_removed_atlas_nor_its_runs` in `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** One more request for each export. With servers of 0.5.0, an atlas and its runs need `--offline`.
