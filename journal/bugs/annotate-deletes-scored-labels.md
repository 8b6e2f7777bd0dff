# annotate deleted the user's labels if they had a score

**Found by** an independent test of the readers' fixes.

**Symptom.** After a concatenation, a new result deleted `match_label_curated` and its score. An atlas replaced
`atlas_label`, its score and `X_atlas` from another reference.

**Cause.** Without a list in `uns`, names alone attributed these fields to an earlier result.

**Fix.** Without that list, a pair of label columns goes only if the new result has it, or if it equals `match_label`
and its score. Any other pair is refused by name. An atlas's fields are replaced only with its entry in `uns`.

**Tests.** `test_scored_labels_of_unknown_origin_are_replaced_only_by_name` and the next test in
`tests/results/test_annotate.py`.

**Cost.** After a concatenation without `uns_merge`, the user must delete an atlas's fields, and further labels that the
new result lacks.
