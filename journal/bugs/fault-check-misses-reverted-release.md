# The fault check rejected a correct backup, and accepted too many other failures

- **Found by** `make faults` with seed 211, and again with `--only burst --faults 250`.
- **Symptom.** A backup of `protein-7` reported a lost release, although the injector had recorded no loss.
- **Wrong guess.** A race with a removal or a delivery. Runs have none, but [datasets had one](backup-during-erasure.md).
- **Cause.** Fault 61 corrects labels and restores their receiver without its mirror, which destroys both copies of the
  correction. The injector took the earlier delivery under the same name for an intact copy. The backup was right. At
  busier sites the error hid such a run behind "and 311 more", which the check did not read.
- **Fix.** The injector compares the time of the delivery too, and the checks accept less:

| The check accepted | Now |
|---|---|
| Any backup losses after the first five | Every entry of the backup's `losses`, and exit code 1 |
| A file that had ever been lost, or another file of its run | Only that file, until the injector sees two intact copies again |
| A loss during any fault, after an earlier fault of both disks | Only if that fault had destroyed the file's other copy |
| The loss of any version of a dataset with a withdrawal | Only the run's digest, and the error must name the dataset |
| Any failure of a release of a run that is ever erased | Only a refusal that names an earlier erasure, or the loss that it has made final |

- **Tests.** `tests/faults/test_loss_records.py`. `test_excused_losses.py` has the strict form for the dataset as an `xfail`:
  only the withdrawn donor's cells give the same meta-cells again. A backup cannot hold a file of which no copy exists.
- **Results.** No violation in one run each of `burst` (seed 211, 250 faults, 1,615 runs), `membership` (seed 212, 70 faults)
  and `catch-up` (seed 212, 7 faults).
