# Ended runs were lost with all five copies

- **Found by** `make faults` with seed 23, twice. `ARGS='--only burst --faults 75 --seed 23'` has the same first faults.
- **Symptom.** The runs of one pair of sites were unknown in the end: 31 ended runs the first time, and 38 ended and 6
  unfinished ones the second.
- **Cause.** Three faults overlap. The second record has, in seconds after the first fault:

  | Time | Event |
  |---|---|
  | 0.2 to 97.3 | The 44 runs are submitted |
  | 128.1 | The RNA site gets its data directory and mirror from before these runs |
  | 131.7 | It is started. Its process records its first event at 132.9 |
  | 132.6 | All three servers lose their data directories. Their next processes start at 135.0 |
  | 132.9 | The protein site loses its data directory and mirror |

- **No node could have caught up.** The servers were down before the RNA site could connect, and the protein site before
  they had started. A server that had been emptied at 122.9 did have time, and had pulled all 44 runs again.
- **No copy remained.** A search of all nodes and backups for one run's id found only log lines and its filter's
  meta-cell mask, which has a third copy in the node directory. Neither holds the signed request. Such masks stay, and
  `site runs` does not list them; `site remove-run` accepts their ids.
- **No fix is possible.** The records are the same as if the runs had never been submitted. A further copy in each site's
  node directory would pass this seed, but only because these faults spare that directory, which by default shares a disk
  with the data directory. Backups are the remedy.
- **Test.** `tests/faults/test_total_loss.py` has the schedule as a strict `xfail`. It passes if the RNA site serves for
  0.5 s before the others fail. The seed's workload is unchanged, and the check reports the loss.
