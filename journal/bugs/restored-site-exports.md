# A restored site exported withdrawn donors, removed runs and outdated labels

- **Found by** an independent check of clients' requests under faults.
- **Symptom.** Until its catch-up, a restored site exported with a warning and exit code 0, and a copy by another tool
  without any warning.
- **Cause.** The catch-up guarded only what leaves the site, and only `fedmatch restore` caused the warning.
- **Fix.** Export, `annotate`, a site's report and `site prepare` exit with 3 at a restored or copied site, until it has
  caught up or its steward has confirmed the withdrawals. An intact site still needs no server.
- **Test.** `test_restored_site_reads_no_result_until_its_steward_confirms` in `tests/deploy/test_backup_losses.py`.
  Tests that export from a restored site without servers now confirm first, and compare the same values.
- **Cost.** A restored site without servers needs one more command.
- **A second case,** from an independent test of this fix: a copy without the data directory still exported. The mirror's
  stamp now shows it; see `tests/deploy/test_restored_copies.py`.
