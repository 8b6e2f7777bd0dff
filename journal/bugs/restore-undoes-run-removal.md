# A restore undid a stopped site's removal of a run

- **Found by** an independent check of recorded requests.
- **Symptom.** The restored site caught up and exported the run.
- **Cause.** Only a serving site told the servers, through a notice.
- **Fix.** The command stores a key at a majority of the servers, and a site repeats each removal that they report.
- **Test.** `test_run_that_a_stopped_site_removed_stays_removed` in `tests/server/test_restrictions.py`.
- **Cost.** Without enough servers, the command deletes the files and exits with 3.
