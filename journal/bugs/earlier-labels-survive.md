# A new result left an earlier run's label columns in `obs`

- **Found by** independent tests of a site's storage (an object read from an export) and of the readers (a
  concatenation).
- **Symptom.** `match_label_COLUMN` of one run stood beside the pairs of another.
- **Cause.** The earlier columns came from `uns["match"]["columns"]`, which neither object has.
- **Fix.** A `match_label_` column with its `_score` column is a result's, as are the fields that older results lack. A
  user's own `match_label_curated` stays.
- **Test.** `test_earlier_fields_are_dropped_without_their_list_in_uns` in `tests/results/test_annotate.py`.
