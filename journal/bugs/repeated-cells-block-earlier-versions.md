# Empty cells in a renumbered source made earlier versions undecided

**Found by** an independent test of successive withdrawals, each followed by the deletion of the donor's rows.

**Symptom.** With row numbers as names and 2% empty cells, the third `site withdraw` exited with 2, and finished runs exported
nothing until `--absent-from`. Release 0.3.0 passed.

**Cause.** Cells that no equal values explain are paired by name and tested for correlation. Empty and repeated cells are never
ruled out by their values, so only they remained. Those before the deleted rows paired with themselves and passed the test, which
made the ones at the donor's new row numbers suspected.

**Fix.** Once equal values have shown that cells were renamed, a cell whose values occur in the known dataset is not paired by name.

**Rejected.** Trusting the stored ids of every version: a later version can correct them.

**Test.** `tests/site/governance/test_renumbered_source.py`.
