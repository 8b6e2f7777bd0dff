# A release or a map left after `site remove-run`

- **Found by** an independent test of the site's log; the map's case by a review of every path against every check.
- **Symptom.** Labels left after the command had exited with 0, if it fell into the release's job or flush. A map left
  from a job's result, which is kept for 60 s.
- **Cause.** Only the handlers checked a run's tombstone and the researcher's revocation, before the job. The outbox
  checked the policy and the withdrawals alone. The refusal of a column and the catalog were not checked again at all.
- **Fix.** `OriginChecks` checks removals, cancellations, revocations and the catch-up for every message with content,
  before and after its flush. A column's refusal passes the checks of the release that it replaces, and a catalog leaves
  only if it is still the current one.
- **Tests.** `tests/site/daemon/test_egress_table.py` has a case for each kind of message and each check, and fails for
  a kind without a row.
- **Cost.** [The gates](../gates.md) has the figures.
