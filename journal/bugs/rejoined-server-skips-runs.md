# A server that rejoined with its ledger omitted runs

- **Found by** following a lead of an independent test, about a reverted removal of servers.
- **Symptom.** A list had 9 of 12 runs for good, if the server that handed over had lost its disk while the sites were absent.
- **Cause.** A site offered moved records again only to the members of the previous list. It took any other server to have
  no cursor, but that of an earlier member had passed the runs that it did not hold then.
- **Fix.** A site offers every record that has a new holder.
- **Test.** `test_server_that_rejoins_with_its_ledger_pulls_the_runs_that_it_did_not_hold` in
  `tests/simulator/cluster/test_membership.py`.
- **Cost.** After an addition, the two other holders also pull each moved record again, as they did after a removal.
