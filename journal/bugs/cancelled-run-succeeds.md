# A cancelled run succeeded after its servers had lost their disks

- **Found by** a review of the documented limits.
- **Symptom.** The reported states were `cancelled`, `succeeded` and `cancelled` again.
- **Cause.** No site held the cancellation, and emptied servers counted once all had answered.
- **Fix.** Every write includes a site, and a driver computes only after a read quorum; see [the
  levels](../catch-up-levels.md).
- **Test.** `test_cancellation_is_confirmed_only_if_no_server_can_complete_the_run` in `tests/server/test_catch_up.py`,
  and `revert_both_sites` in `tests/simulator/cluster/test_safeguards.py`. The ported reproduction repeats the refused
  cancellation with one site.
