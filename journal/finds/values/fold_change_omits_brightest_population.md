# A fold change reads a withheld reference as zero

**Kind:** WRONG.

**Promise.** A value that the floors withhold is NaN or flagged in every release, and never a measured zero.

**Steps.** In `teaseq` with five donors, four genes have a mean of 0.26 in B cells and of 1.04 in NK cells, where two donors have them. NK cells are 6% of all.
Complete an atlas, and call `load_atlas_fold_changes` with all genes.

**Result.** The genes are top markers of B cells, at ranks 11 to 31 of about 2,000, with a `reference_mean` of exactly 0 and a log2 fold change of 2.5 to 2.6. The
measured reference is 0.07, which gives 1.0 by the same formula. No column marks the rows. The unchanged `mibi_dcis` has a similar row: CD27, with four NaN populations, is
marker 30 of B cells, at 0.29 against 0.04, where all its cells give 0.52 against 0.41. Local cells contribute to that difference.

**Cause.** `_average_rows` in `atlas/fold_changes.py` omits NaN populations of up to a tenth of a group, on the assumption that they are below the highest remaining mean.
A withheld population is often the highest. `_compare_labels` also takes the pseudocount from the remaining means, so both errors raise the ratio.

**Control.** If all donors' NK cells have the genes, at the same average, the fold changes are 0.4 to 0.5, at ranks 350 to 393.
