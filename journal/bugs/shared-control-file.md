# A shared control file made a withdrawal erase another person

Found by an independent test of withdrawals. Two cohorts numbered different people P1 to P4, and both included one file of
a reference tissue. Withdrawing P2 from one erased the other's P2.

**Cause.** Any common file gave an id one meaning in all files of both datasets.

**Fix.** The id selects cells only in the files that hold cells of the donor. In another common file it makes the dataset undecided.

**Test.** `tests/site/governance/test_withdrawal_evidence.py`, and the property test.
