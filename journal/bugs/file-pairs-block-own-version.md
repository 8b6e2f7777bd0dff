# A second withdrawal leaves the dataset's own earlier version undecided

- **Found by** an independent test of withdrawals.
- **Symptom.** With `mibi_dcis` in 144 files, 12 for each donor, sorted by type and numbered from 0, the second withdrawal
  exited with 2 in 7 of 7 trials. Nobody else was erased.
- **Likely cause.** The comparison of each pair of files, which finds normalized copies, also sees cells with repeated hashes,
  and a few small groups of them correlate. The version's own donor ids do not rule them out.
- **Open.** The comparison stays, because without it a copy keeps the donor silently.
- **Test.** None yet: the finder's script is not deterministic.
