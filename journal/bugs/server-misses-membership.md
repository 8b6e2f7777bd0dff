# A server that had missed a membership never learned it

- **Found by** an independent test of changes of servers.
- **Symptom.** After an interrupted change and a server's death, some runs stayed `running` without progress or a reason.
- **Cause.** A site offered its membership only in answer to a server's status, which that server had no cause to send again.
  The servers then selected owners by different placements.
- **Fix.** A site that adopts a membership sends it to each server that has reported another.
- **Test.** `test_server_that_has_missed_a_membership_gets_it_from_a_site` in `tests/simulator/cluster/test_membership.py`.
