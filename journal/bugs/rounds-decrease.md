# The number of rounds in a status decreased after a server's loss

- **Found by** a review of the documented limits.
- **Symptom.** `rounds` stepped back until another server had repeated the round.
- **Cause.** The sites learned of a commit only in the next round.
- **Fix.** A status writes the commit to the sites first. A list omits a commit that no site has yet.
- **Test.** `test_reported_round_survives_the_loss_of_its_server` in `tests/simulator/cluster/test_catch_up.py`.
  `test_reported_round_shows_on_the_other_side_of_a_partition` still fails: each side has a read quorum and neither a
  write quorum, so only refusing both would prevent it.
