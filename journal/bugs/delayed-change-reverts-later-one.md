# A paused change of servers reverted a later one

- **Found by** an independent test of the servers' core.
- **Symptom.** A removed server became a member again, without a copy.
- **Cause.** The final membership took its version from the clock.
- **Fix.** Its version directly follows the joint one, and the command fails if a server replies with another
  membership.
- **Test.** `test_delayed_change_does_not_revert_a_later_one` in `tests/simulator/cluster/test_membership.py`. The
  ported reproduction first signs the unchanged list, so that it can route a new server through its proxy. The
  proxy stops the command at the reply to its copy request.
