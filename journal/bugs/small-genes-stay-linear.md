# Genes with a total of 1 were in effect not log-transformed

Found by an independent test of matching. With `mibi_breast`, 30.5% of the cells got a wrong lineage instead of 12.2%.

**Cause.** The size factors have a mean of 1, so values keep the file's unit, and log1p is nearly linear below 1.

**Fix.** Linear genes are raised to a mean nonzero value of 1, which counts always reach. The share is now 12.2%. A fixed
total would have changed every dataset. A lost dataset of 0.3.0 regains its digest through the earlier rules, at the cost of a
second preparation.

**Test.** `tests/datasets/preparation/test_normalization.py` and `test_previous_release.py`
