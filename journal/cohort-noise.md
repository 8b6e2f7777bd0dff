# Noise that changes with the set of donors

## Problem

After [equal weights](donor-weights.md), the 13 changes of `test_dataset_differences.py` recovered a donor at a mean of r = 0.49 instead of 0.40, and at up to 0.71 instead of 0.61. The limit is 0.6,
and the tests limited only the mean.

## A wrong guess: the equal weights are the cause

I computed both weights on the same meta-cells, for 64 cohorts with four site secrets each. The old weights gave a mean of 0.37 and 13 of 256 above the limit, and the equal ones 0.37 and 20. So the 13 changes
were mostly chance, and the worst case was never under the limit.

The cause is the design of the [noise](prepare-noise.md). The other donors' terms cancel in a difference, which leaves the changed donor's deviation `d` times `1 + 2 z`. That noise is largest in the few genes
that decide the correlation, so over 98 genes r has a standard deviation of 0.11 to 0.2 around 0.4.

## Options

Prototypes on those cohorts (seeds 1000 to 1015, with 5, 9, 20 and 26 donors). The error is the root mean square of the relative error in a gene's overall mean, with 20 donors.

| Rule | Highest r | Above 0.6, of 256 | Error |
|---|---|---|---|
| None | 0.76 | 20 | 15% |
| Twice the multiple of each donor's draw | 0.54 | 0 | 23%; with 9 donors, 28% of the genes need another draw |
| A term keyed by the set of donors, only in the smaller dataset; 1.5 and 2.5 times the largest donor's noise | 0.61; 0.54 | 1; 0 | 16%; 18% |
| The same in both datasets; 1, 1.5, **2** and 2.5 times | 0.60, 0.57, 0.54, 0.50 | 0 | 15%, 16%, 17%, 18% |

A donor's own draws add up over all donors in the error, but only one of them hides a difference. A term that changes with the set hides it whole, so it is cheaper. It does not replace the donors' draws: it
cancels if only some of a donor's cells go, and it averages out over many versions.

A rule for successors alone would have kept the bytes of first preparations. But a donor who is added under another dataset name is exposed in the same way, and the same donors prepared again would lack the term,
unless the digest depended on the site's history. So every new dataset with a donor floor has it.

I did not extend the [level factors](release-levels.md) to named genes. They scale a gene's spread between meta-cells too, which would let an observer estimate them.

Where the term acts decides its cost. Entries are the change in accuracy from protein / from RNA, on `unequal` and `weak` with 16 biologies each; standard errors are 0.002 to 0.003.

| The term multiplies | Accuracy | Highest r |
|---|---|---|
| The whole deviation | -0.003 / -0.007 | 0.54 |
| All but its sampling error | -0.005 / -0.004 | 0.54 |
| **Only the donor's gain** | +0.003 / +0.002 | 0.52 |

The calibration of links removes a gain. A donor's differences between cell types therefore keep only the noise that they had.

## Result

`experiments/cohort_noise.py`, on 32 cohorts of each kind that took no part in the choice, with four secrets each. Entries are the mean, the maximum and the trials above 0.6, of 128.

| Cohort | Without the term | With it |
|---|---|---|
| 4 donors | 0.33, 0.59, 0 | 0.26, 0.57, 0 |
| 6 donors | 0.31, 0.66, 2 | 0.20, 0.48, 0 |
| 9 donors | 0.35, 0.63, 3 | 0.15, 0.47, 0 |
| 20 donors | 0.45, 0.75, 14 | 0.16, 0.41, 0 |
| 26 donors, of which the changed one has eight times the cells | 0.41, 0.82, 26 | 0.21, 0.54, 0 |

The 13 changes of the tests now give a mean of 0.20 and at most 0.39, and the tests limit the maximum. With four donors the margin is small, and with other secrets some trial will exceed the limit.

`experiments/level_factors.py`, with the first seeds 100 and 500, shows that the gain of equal weights remains:

| Of 128 cohorts | Before | After |
|---|---|---|
| The best population row or axis | 0.44, 0.61, 1 | 0.44, 0.60, 0 |
| That estimate in the other genes | 0.16, 0.51, 0 | 0.17, 0.66, 2 |
| The best meta-cell row or axis, which is an [open bug](bugs/dominated-pools.md) | 0.46, 0.67, 2 | 0.46, 0.67, 2 |
| The difference of two maps | 0.30, 0.54, 0 | 0.24, 0.50, 0 |
| The same without the level factors | 0.51, 0.70, 23 | 0.29, 0.51, 0 |

New datasets would therefore no longer need the level factors, but those of 0.4.0 do.

In `mibi_dcis`, I withdrew each of the four RNA donors under 16 secrets, and took the 98 most detected genes. The correlation with the difference of the means without noise fell from a mean of 0.28 to 0.56 by
donor to 0.20 to 0.45. Its maximum fell from 0.66 to 0.64, and the trials above the limit from 4 to 1. The correlation with the donor's own deviation is at most 0.39.

## Cost

On 12 further biologies each of `balanced`, `unequal` and `weak`, accuracy changes by -0.002 / -0.000, with standard errors of 0.002. `held-out` meets its five checks.

It is not free with the four RNA donors of `floor`, where the term doubles the variance of the noise on the gain. Over 16 secrets, the protein cells lose 0.004 of coverage and 0.006 of type accuracy on average, with standard errors of 0.002.
Most of that is in `mibi_breast` with a third of the RNA. Its loss of coverage by the floor rises from 0.019 to 0.034, and that of lineage accuracy from 0.013 to 0.023. Both checks allow 0.02, and are now missed.
I kept the term, because four donors also have the smallest margin to the limit of 0.6. A smaller term for few donors, and lineage calls from means without it, are untried.

The error in a gene's overall level rises from 15% to 17% with 20 donors, and from 21% to 24% with 9. With 9 donors, 12% of the genes need a second draw, instead of 5%.
