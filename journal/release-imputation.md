# Imputing genes from pooled values

## Problem

Imputed genes are useful only if they beat the obvious alternative, the mean of the transferred label. The first version
gave each cell its pair's smoothed pool mean, and lost.

The measure is the Pearson correlation with the measured value, averaged over the 1,463 unlinked genes of `teaseq` that
are detected in at least 5% of the cells. `teaseq_shifted` has no cell at both sites. All figures are from one seed and
the first version of the matching method; `experiments/release_variants.py` prints most of them.

| Variant | `teaseq` | `teaseq_shifted` |
|---|---|---|
| Mean of the transferred label | 0.2659 | 0.2345 |
| Mean of the true label (not available in practice) | 0.2843 | 0.2492 |
| The pair's pool mean | 0.2351 | 0.2093 |
| Smoothed once at the sender (first version) | 0.2591 | 0.2365 |
| Smoothed twice | 0.2624 | 0.2403 |
| Smoothed three times | 0.2639 | 0.2418 |
| Ridge regression on the sender's components, then smoothed once | 0.2644 | 0.2406 |
| Smoothed once; half from the receiver's meta-cell | 0.2636 | 0.2401 |
| Smoothed once; half from the receiver's neighbourhood | 0.2660 | 0.2413 |
| Smoothed once; half from a ridge regression on the joint embedding | 0.2674 | 0.2418 |
| Smoothed once; softmax over all pairs, 10 times the cosine | 0.2726 | 0.2446 |
| Smoothed once; 256 landmarks alone | 0.2742 | 0.2470 |
| **Smoothed once; three quarters from 256 landmarks** | **0.2726** | **0.2458** |
| The same with 64 landmarks | 0.2713 | 0.2461 |
| The same with the cosine to the power 8, not 4 | 0.2708 | 0.2443 |
| The same without the sender's smoothing | 0.2701 | 0.2405 |

## What mattered

The first guess was noise in the sender's values, but no amount of smoothing there reached the label mean. The larger
error is the choice of one pair for a cell: the best prediction averages over the pairs that the cell could have had.
That needs the cell's own position, so it runs at the receiver, where it costs no privacy.

A softmax over all pairs needs cells times pairs exponentials, 1.8e11 at full size. Landmarks bound the cost: each stands
for a range of consecutive meta-cells and holds their mean direction and the sum of their cells' values. The weight is
the fourth power of the cosine, which needs no `exp` and so is the same on every CPU.

The pair keeps a quarter of the weight, at a cost of 0.0016. The measure is dominated by broadly expressed genes, and a
population below 1/256 of the cells has no landmark of its own, so its markers would otherwise disappear. That effect
was not measured. The sender smooths only once for the same reason; a second pass adds under 0.001.

The margin over the label mean is small. With 6,310 cells and 11 labels, labels explain most of what protein predicts,
and the variants were chosen on these same two cases.

## Bias and noise in release 0.5.0

Imputed values carry the bias of the [caps](../docs/preparation.md#contributor-floor) and, with a donor floor,
[noise](../docs/preparation.md#noise). Neither averages out over the cells of a population, so do not interpret small differences
between populations. The figures are for a simulated site of 20,000 cells and 8 donors, and genes in over 5% of its cells
(`experiments/donor_noise.py`). The noise grows with the differences between donors, and falls with their number.

| Error | Median | 90th percentile |
|---|---|---|
| A gene's mean is too low, with 10 cells in a meta-cell | 10% | 12% |
| The same with 50 cells | 3% | 7% |
| Noise in the mean of one of 16 clusters, where that is above 0.1 | 7% | 19% |

With few donors or cells, the noise can reach half of a gene's signal over all meta-cells, and more in one small population. The four
RNA donors of `mibi_dcis` give a median of 24%.
