# A misspelt table lets retention delete the results that it should keep

**Kind:** LOSS. The check of table names leaves this case, which 0.5.0 also accepted.

**Promise.** Retention deletes only the runs that the policy gives up, and a table under a misspelt name makes the policy invalid
instead of being ignored (`journal/bugs/misspelt-policy-table.md`). The manual promises that only for a table that restricts.

**Steps.** Set `retention_days = 30`, and exempt `blood` with `[dataset.bloood]` and `retention_days = inf`. The policy is valid.
`check` exits with 0, and mentions the name only in a line that starts with `ok`. Forty days later by every clock, the site removes
the run, which can be neither replayed nor restored.

**Cause.** `is_stricter` in `site/governance/policy.py` counts a shorter period, which is harmless under an unknown name, and not
a longer one.

**Smallest fix.** For `retention_days`, return `value != default`.

**Control.** With the right name, the run stays.
