# A withdrawal missed the person in an old dataset with the same id, or without donors

- **Found by** a review of the known limits.
- **Symptom.** The command exited with 0 and printed a hint. The other dataset kept publishing the person.
- **Cause.** An import asks whether an equal id is the same person, but the migration never did. Datasets without donors
  were not looked at.
- **Fix.** Equal ids of two migrated datasets are suspected to be one person. So is an id in a donor column of a dataset
  without donors. The withdrawal blocks those datasets and exits with 2 until the steward decides. An undeclared
  pseudonym with other cells leaves no evidence, and stays a limit.
- **Tests.** `tests/site/migration/test_persons.py`, `tests/site/donors/test_corrections.py`.
- **Cost.** Unrelated old datasets with equal ids need `site donors clear` after each such withdrawal.
