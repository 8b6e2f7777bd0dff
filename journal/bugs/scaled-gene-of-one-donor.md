# A z-scored gene below the floors showed how many cells express it

**Found by** an independent test of what leaves a site.

**Symptom.** In z-scored RNA, genes of 0, 1, 20 and 400 cells of one donor were released as 0, -0.011, -0.050 and -0.228, from which
the partner could compute those counts.

**Cause.** A suppressed mean is the gene's background. In z-scores that is `-mean / deviation`, and the source's mean includes the
suppressed and the local cells.

**Fix.** A release centres a z-scored gene again, on its pooled means. A gene without a valid pool is then exactly 0. Zeroing only
such genes would not do: with one valid pool, the background would still show the sum of the suppressed values. Links need no change,
because their calibration subtracts the lowest population. Stored datasets are unchanged.

**Test.** The `z-scored` cases of `tests/privacy/test_transformed_genes.py`.

**Cost.** Released z-scores shift by a constant for each gene, and a linkable one now needs the source too. The unit remains the
source's deviation, which includes every cell.
