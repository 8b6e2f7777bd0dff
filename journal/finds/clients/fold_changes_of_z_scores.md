# `atlas fold-changes` divides z-scores

**WRONG. Plain use:** an RNA site has prepared the output of scanpy's `scale`, the documented value scale `scaled`.

**Promise:** docs/atlas.md: the fold change is a ratio of means of logarithms, and "understates high ratios".

**Steps:** prepare the z-scored RNA of `teaseq`, build an atlas, and run `atlas fold-changes --genes '*'`. It exits with 0 and no warning.

| Naive B cells against | Reported first | Reported | Measured |
|---|---|---|---|
| All other labels | ANKRD28, CCND3, NR3C2 | +1.2, +1.1, +1.0 | +0.2, 0.0, +0.1 |
| CD14 monocytes | CD74, HLA-DQB1, ERGIC1 | +6.4, +4.9, +4.6 | +1.4, +1.7, +1.0 |

The genes of the first row change with the site's secret. The true markers, such as MS4A1, are NaN and sorted last. Only 22 and 132 of 2,018 genes have a value. The researcher sees no
value scale in the map.

Beside two unscaled datasets, the z-scored one still enters the averages. MS4A1 then has `dataset_count` 3, a range from two
datasets, and a `reference_mean` of -0.06.

**Cause:** `_compare_labels` (`atlas/fold_changes.py`) recognises z-scores by the sign of each single mean, so a gene that is above its
average in both groups gets a ratio. `compute_fold_changes` counts and averages the rows without a ratio too.

**Control:** the same cells as logarithms give FCER2, IGHD and FCRL1, within 0.7 of the measured ratios.

**Fix:** let the map say which datasets are centred. Omit those from every column of the table, with a warning, and refuse if none remains.
