# A server's lost disk and an absent site blocked every command on an ended atlas

- **Found by** an independent test of atlases.
- **Symptom.** Even `atlas update --drop` of that site exited with 3.
- **Cause.** Sites copied the mark of the end, but only servers stored the progress from which the outcome followed.
- **Fix.** Sites copy the outcome. A run that only absent sites know is shown as `unknown`, and blocks no command. For an end
  that 0.5.0 stored, only the status, the map and a cancellation still wait for the sites.
- **Tests.** `test_lost_progress_and_an_absent_site_block_no_command` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** A run of an atlas has the further state `unknown`.
