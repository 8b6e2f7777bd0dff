# A restored site deleted dataset versions that nobody had removed

- **Found by** an independent test of restores.
- **Symptom.** A backup's current version was superseded and removed later. The restored site deleted the whole name: the earlier
  versions that runs needed, and the only copy of a detached dataset's cells.
- **Cause.** The removal of the catalog's current version counted as that of its name. The removal of any version also made the
  name's cells count as removed once its catalog file was lost.
- **Fix.** The current version goes only with a removal of the whole name. Otherwise it stays, withheld, until the steward has
  prepared its successor.
- **Tests.** `test_removal_of_the_version_that_is_current_in_a_backup_deletes_no_other` and the two tests after it in
  `tests/site/daemon/test_generations.py`.
- **Cost.** A restored site keeps the removed version's files until `site prepare`, `site withdraw` or `site remove-dataset`.
