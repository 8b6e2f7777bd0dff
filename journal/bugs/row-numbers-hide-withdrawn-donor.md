# Row numbers as cell names kept a withdrawn donor in use

Found by an independent test of withdrawals. Two tables had no cell ids, and one was a subset without one marker. After the
donor's rows, or the whole full table, had been deleted, a withdrawal left the subset in use and exited with 0.

**Cause.** Equal names with unlike cells counted as proof that the donor was absent, but a subset renumbers its rows.

**Fix.** Shared cells whose names pair them with other values show a renumbering. Without comparable values, numbered names count
only if the paired cells' noise is correlated. Otherwise the dataset is undecided. Cost: so is an unrelated cohort with numbered
names and other features, if either source is gone.

**Open.** If the donor's rows are deleted first, a dataset with other features and names that shares no cell of anybody else
looks like an unrelated cohort. The command says that it was not compared. Blocking it would stop every other panel of the site.

**Test.** `tests/site/governance/test_withdrawal_evidence.py`, and the property test.
