# Correcting a link in a new cohort published withdrawn persons again

- **Found by** an independent test of a steward's commands.
- **Symptom.** With a map of one row and `--reassign-donors`, 1,500 cells of three withdrawn persons were shared.
- **Cause.** Erased cells were reassigned to the new cohort's ids, which had not withdrawn.
- **Fix.** Erased cells, and a withdrawn id of the same dataset, return only under an id that was known before or that
  the map lists.
- **Tests.** `tests/site/donors/test_histories.py`, "new cohort after a withdrawal".
- **Cost.** None.
