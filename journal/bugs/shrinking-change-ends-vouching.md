# After a removal of a server, the others no longer vouched for an absent site

- **Found by** an independent test of restores.
- **Symptom.** A restored site waited for its steward, although no server had restarted.
- **Cause.** If fewer than three servers remain, each copies from the others, and each had already stopped vouching.
- **Fix.** During a change, a server remembers what it vouched for in the old group, and counts itself as a source.
- **Test.** `test_remaining_servers_vouch_for_a_site_that_was_absent_during_a_removal` in
  `tests/simulator/cluster/test_restrictions.py`.
