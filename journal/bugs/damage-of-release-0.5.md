# What the import bugs of release 0.5.0 have left at a site

- **Found by** the analysis of those bugs.
- **Symptom.** A site can hold excluded cells, cells of a withdrawn person, a dropped batch or a wrong link.
- **Cause.** See [the rules for imports](../persons-corrections.md).
- **Fix.** The migration erases the rows that a withdrawal has missed, attributes the versions without donors, and
  blocks a dataset with a readmitted person. `check` fails for excluded cells, and warns of batches that share a file,
  donors that only superseded versions have, reassigned ids and migrated links without a common cell. Lost rows of a map
  leave no trace.
- **Tests.** `tests/site/donors/test_upgraded_histories.py` runs release 0.5.0 to cause the damage.
- **Cost.** `check` reads the columns that exclusions name.
