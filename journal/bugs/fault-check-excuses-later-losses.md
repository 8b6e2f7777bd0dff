# The fault check excused failures that no fault had caused

- **Found by** an independent review of [its last change](fault-check-misses-reverted-release.md), with hand-written records.
  That change caused the first two.

| The check accepted | Cause | Now |
|---|---|---|
| A release that was refused before the loss or the erasure | It compared no times | Both must begin before the refusal |
| Any error of a backup with excused losses | It read only the exit code | The error must name those losses |
| The loss of a file whose second copy the site never wrote | Every file with one copy after a fault counted as damaged | A disk fault must have destroyed each copy, or replaced both disks |

- **Test.** `tests/faults/test_loss_records.py`. 65 faults of seed 211, with 4 sites and 264 runs, gave no violation.
- **Still accepted.** An earlier delivery after a restore is not compared with the backup's time, and a backup's "the result or
  a release of run" is excused by the loss of either.
