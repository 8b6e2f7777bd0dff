# Fold changes ranked genes first that do not differ

**Found by** an independent test of daily use. A test of the clients found the case of z-scores.

**Symptom.** HLA-DQA2 had +7.5 in myeloid against B cells, where the source has +0.1. A z-scored dataset gave ratios for the genes that were above average in both groups.

**Cause.** A withheld mean read as 0, and the pseudocount was 0.01. Z-scores were recognised by the sign of each single mean.

**Fix.** A distorted mean is NaN, and the pseudocount is the resolution of the flags; see [released means](../released-means.md#fold-changes). The map marks centred datasets, and fold changes omit them.

**Tests.** `tests/atlas/test_fold_changes.py`.

**Cost.** No fold change exceeds 3.5 log2, and a label with over a tenth of flagged values has none.
