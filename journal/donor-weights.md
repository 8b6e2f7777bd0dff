# Equal weights for donors

## Problem

In 12 of 64 simulated cohorts, the best row or axis of a table of population means correlated with one donor's deviation at over 0.6, and at up to 0.68.
[I had put that down to selection](release-levels.md#the-best-row-is-mostly-selection): the score is the best of about 4,000 correlations over 90 genes.

## How much is real

| Statistic, mean over the 64 cohorts | Donors of the dataset | Donors of another cohort |
|---|---|---|
| The best correlation | 0.54 | 0.37 |
| The same estimate in 170 genes that did not select it | 0.31 | 0.05 |

So selection gives 0.37 from nothing, and about 0.3 is disclosure. Without any selection, the correlation of a centred row with a donor rises with the donor's share of that row:
-0.07 if it is absent, 0.04 at 15% to 20%, and 0.29 at 45% to 50%, with a standard deviation of 0.14.

The cause is not in the populations. The [noise](prepare-noise.md) removes the donors' deviations within each of 16 clusters, but a cluster's own mean weighted the donors by their cells.
Clusters split a type by its mixture of donors, so their differences are donors' deviations times `1 + 2 z`, which correlate at up to 0.45. A correlation has no scale: any imbalance
suffices in genes that differ little otherwise, and chance adds the rest.

## Options

Prototypes on the stored means of the same cohorts. Entries are the mean and the maximum of the best correlation, the cohorts above 0.6, and the mean in the other genes.

| Rule | Best | Above | Other genes |
|---|---|---|---|
| None | 0.54, 0.68 | 12 | 0.31 |
| Merge populations until no donor has over a third of their cells | 0.52, 0.63 | 6 | 0.30 |
| The same with 30% | 0.51, 0.63 | 9 | 0.29 |
| Merge them up to 200 cells | 0.45, 0.63 | 1 | 0.24 |
| A random factor for each donor and gene, weighted by the row's donors; it adds 27% to the rows' spread | 0.47, 0.64 | 2 | 0.19 |
| In each cluster, no donor weighs over a quarter | 0.52, 0.64 | 4 | 0.27 |
| In each cluster, equal weights, but no cell counts over 1.5; 2; 3 times | 0.47, 0.58; 0.45, 0.56; 0.44, 0.53 | 0 | 0.22; 0.19; 0.14 |

A bound on a donor's share of a population was the obvious rule, and it does nothing: it shrinks the imbalance, but not the correlation. Only equal weights remove the cause.
They have to be in the pool means themselves, because a table that differed from those could be subtracted from them.

## A wrong guess: equal weights suffice

The real preparation with a limit of 3 still exceeded 0.6 in 4 of 160 cohorts, at up to 0.70. The prototype had added too much noise for sampling errors. In the worst cohorts, one donor had
half of the cells of some clusters and none of the others, and no weight can supply an absent donor. Its gain can: the noise already estimates it over all clusters.

| Rule, on 76 to 89 of those cohorts | Best | Other genes |
|---|---|---|
| Equal weights, limit 3; limit 8 | 0.46, 0.70; 0.44, 0.70 | 0.20; 0.17 |
| Only the gain, towards equal weights | 0.46, 0.69 | 0.19 |
| Both, limit 3; 2; **1.5** | 0.43, 0.59; 0.43, 0.59; 0.44, 0.58 | 0.12; 0.13; 0.15 |

The gain is not extrapolated beyond twice the donor's mean level. Otherwise a donor with one cell in the only cluster that expresses a gene would give that cell the weight of a whole donor.

The limit of 3 without the gain cost 0.013 of accuracy in `unequal`, whose RNA site has few cells, so I took 2. With that, the protein tumours of `tests/archives/test_tumour_datasets.py` stayed
unmatched. Their 2,400 cells barely show epithelium: it is unconfirmed for 1 of 32 site secrets with the old weights, and for 3 with a limit of 2. That test made me take 1.5, which hides donors as well.

## Result

`experiments/level_factors.py`, which also computes the old weights on the same meta-cells:

| Mean, maximum and cohorts above 0.6 | The 64 cohorts | 64 that took no part in the choice |
|---|---|---|
| The best population row or axis, with the old weights | 0.54, 0.68, 12 | 0.54, 0.70, 9 |
| With equal weights | 0.44, 0.59, 0 | 0.44, 0.61, 1 |
| That estimate in the other genes; before, 0.31 and 0.32 | 0.17, 0.51 | 0.15, 0.48 |
| The best meta-cell row or axis | 0.45, 0.67, 1 | 0.47, 0.66, 1 |
| Donors of another cohort | 0.38, 0.45 | 0.37, 0.44 |

Accuracy was measured with a limit of 2. `held-out` changed by -0.008 to +0.003 by scenario, and met every check. In `floor`, the worst loss of coverage fell from 0.038 to 0.026, and that of lineage
accuracy from 0.023 to 0.015.

Equal weights also remove noise that happened to mask the difference of two datasets. Over 24 cohorts each and 260 genes, a donor's correlation with the difference of the pool means rises from 0.28 to 0.34 with 9 donors, and from
0.36 to 0.39 with 20; the maxima stay at 0.53 to 0.56. The 13 changes of `test_dataset_differences.py`, over 98 genes, rise from a mean of 0.40 to 0.49, and the largest from 0.61 to 0.71. The noise is designed for 0.45. A larger multiple for the gain
would lower that at little cost to the matching. [Noise that changes with the set of donors](cohort-noise.md) has since done so, and showed that most of this rise was chance.

I took the cap for the cause of what remains, but in the worst cohort it is [the suppression of dominated pools](bugs/dominated-pools.md). Datasets of 0.4.0 keep their weights, because their links have left.
