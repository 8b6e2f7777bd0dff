# A table with a wildcard counts as a restriction

**Kind:** PROMISE, a regression from 0.5.0.

**Promise.** Only a table that restricts something needs a prepared or listed dataset (`docs/governance.md`).

**Steps.** With `datasets = ["*"]` and `researchers = ["analyst"]`, add `[dataset.public]` with `researchers = ["*"]` before that
dataset is prepared. The whole policy is invalid. Every run is refused with "the policy of site north does not list this
researcher". `backup` exits with 2, because "the node is damaged: it has no intact copy of policy.toml", and
`site datasets` exits with 6 without the cause. The last two also follow a table that does restrict.

**Cause.** `is_stricter` in `site/governance/policy.py` compares the lists as sets, without the wildcard.

**Smallest fix.** Subtract from the default's names those that `is_allowed(value, name)`, except in `linkable_features`, whose
wildcard does not cover every name.

**Control.** `researchers = ["analyst", "ada"]` passes, and so does the wildcard with 0.5.0.
