# A withdrawal erased the other member of a pool

Found by an independent test of withdrawals. A dataset whose ids were pools lost a whole pool, if the named dataset excluded
the other member, or if that member had under a tenth of the cells.

**Cause.** A match extended to an id from nine tenths of its shared cells, and only the compared dataset could contradict it.

**Fix.** An id is erased as a whole only if it is the named one and nothing shows a second person in it: no shared cell, no donor column in its source,
and no third dataset. See [the rule](../withdrawal-coverage.md). Cost: a superset whose ids contradict the named dataset's in a few
cells is undecided, and an extension compares its dataset with all others.

**Test.** `tests/site/governance/test_withdrawal_evidence.py`, and the property test, which failed on a first version that
read only the compared dataset's donor column.
