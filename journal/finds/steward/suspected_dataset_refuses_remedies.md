# A suspected dataset with doublets refuses its remedies

**Kind:** PROMISE.

**Promise.** A dataset with a problem accepts other options under its name (`docs/cell-store.md`), and the problem names the
command that solves it (`docs/governance.md`).

**Steps.** A dataset without donors has P1 and `doublet` in its column `donor`. P1 withdraws from another dataset, which blocks it.

1. The advised `site donors assign` refuses the doublets, and advises `--exclude`, which that command lacks.
2. `site prepare` with the donor column and that exclusion is refused for "another --donor-column".

P1 is not erased from it. The steward can still remove the dataset with its runs, or clear the suspicion falsely.

**Cause.** The assignment uses the message of `check_donor_values` in `datasets/sources/donor_values.py`. `is_outdated` in
`site/commands/versions.py` does not count a suspicion as a problem.

**Control.** Without doublets, the assignment succeeds.
