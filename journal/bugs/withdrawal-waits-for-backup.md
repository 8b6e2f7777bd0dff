# During a backup, a withdrawal stopped nothing

**Found by.** An independent test of access control.

**Symptom.** A run that was submitted 20 s after the command used all of the donor's cells.

**Cause.** The command waited for the backup's lock before it stored anything.

**Fix.** The request is stored first, and stops every dataset. The search has its own lock, and an erasure takes the
backup's only if it has work to do.

**Test.** `test_datasets_are_blocked_before_the_withdrawal_waits_for_anything` in
`tests/site/governance/test_withdrawal_coverage.py`, and `tests/site/governance/test_erasure.py`.

**Cost.** All of the site's runs and exports wait for the search. If the requested dataset is lost, they wait until it
is restored or removed.
