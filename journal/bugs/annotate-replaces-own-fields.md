# annotate replaced the user's own columns

**Found by** an independent test of inputs.

**Symptom.** A study's `match_pair` was overwritten and its `match_label` deleted, without a warning.

**Cause.** Collisions were checked only under `key_added`.

**Fix.** `annotate` and `match` check every key, for all objects and results, before they change anything. Fields count as an
earlier result only with its entry in `uns`, or with all its mandatory fields, as after a concatenation.

**Tests.** `test_own_fields_under_the_default_key_are_refused_and_kept` and the next two tests in
`tests/results/test_annotate.py`.

**Cost.** The remains of a result of which the user deleted both the entry and a mandatory field must be deleted by hand.
