# A confirmed removal of an atlas left the run of two absent sites

- **Found by** an independent test of the atlas's decisions.
- **Symptom.** Both sites learned of the removal, but their run still released genes. After two lost disks it stayed for good.
- **Cause.** A site's part has only the commands for its own runs, so those of an absent pair existed at two servers alone. Sites
  acted on these, and not on the version's command. A cancellation and an update had the same gap.
- **Fix.** The version's command suffices. Without the researcher's command for a run, a site removes the run as its steward would,
  and sends nothing for an unfinished run whose last version has been stopped. Requiring all servers instead would have blocked
  `atlas update --drop` of the two sites.
- **Tests.** `test_two_sites_apply_a_command_whose_part_for_their_run_is_lost` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** After such a loss, the run's notice names the steward, or the run stays paused until `run cancel`.
