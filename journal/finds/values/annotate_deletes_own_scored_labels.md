# `annotate` deletes the user's labels if they have a score

**Kind:** LOSS, in the user's object. It takes particular column names.

**Promise.** `annotate` replaces only what an earlier result has added.

**Steps and results.**

1. Annotate, add `match_label_curated` and `match_label_curated_score`, concatenate, which drops `uns`, and annotate again. The curated column is deleted without a warning.
2. An object has its own `atlas_label`, `atlas_label_score` and `X_atlas`, as from a mapping to a public atlas. `annotate(..., atlas=...)` replaces the labels.

**Cause.** Without an entry in `uns`, `_find_earlier_columns` in `results/annotate.py` infers an earlier result from names alone. In the first case it drops columns that the new result does not write.

**Control.** Without the score columns, the first column is kept, and so are the labels of the second case.
