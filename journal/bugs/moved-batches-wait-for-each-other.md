# A restored dataset with two moved batches could not be prepared

- **Found by** an independent test of restores.
- **Symptom.** Preparing either batch was refused because the other's cells were missing.
- **Cause.** Nothing of an import was kept if another batch could not be restored.
- **Fix.** The import installs the lost files that it has reproduced, and names the batch that has to follow.
- **Tests.** `tests/site/commands/test_additions.py`.
- **Cost.** The first batch is prepared twice.
