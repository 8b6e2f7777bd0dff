# An unconfirmed withdrawal exited with 0

**Found by.** A review of the code; an independent test of access control reproduced it.

**Symptom.** With the server down, the command printed a warning and exited with 0. Restoring an older backup then undid
the withdrawal.

**Cause.** A missing confirmation was not an error.

**Fix.** At a site with servers, the command erases the donor, prepares the successors and then exits with 3.

**Test.** `test_unconfirmed_withdrawal_deletes_the_donor_and_exits_with_3` in
`tests/site/governance/test_withdrawal.py`.
