# A reverted site did not request an atlas's labels again

- **Found by** `make faults ARGS='--only atlases --faults 40 --seed 62'`.
- **Symptom.** A site lost both disks, regained its labels, and then returned as an earlier snapshot. Its exports exited
  with 3 until its next restart.
- **Cause.** The site compared its labels with the run's record only at its start. The catch-up then brought the later
  delivery, which superseded them.
- **Fix.** A change of the record that supersedes the labels resumes the part.
- **Tests.** `test_snapshot_requests_the_labels_again_that_its_catch_up_supersedes` in
  `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** None.
