# Hiding one donor in tables of population means

## Problem

The limit for recovering one patient's profile is r = 0.6. Over 16 cohorts, the difference of two versions of an atlas's map reached 0.63, and
the best row 0.61. With 64 cohorts (`experiments/level_factors.py`), both reached 0.70, and each exceeded the limit in a fifth or more of them.

The [noise](prepare-noise.md) puts the difference near 0.46 for any number of genes. Over the tests' 90 genes, the standard deviation of that figure is 0.09.

## Options

All act on the finished table, so that it stays a function of the pool means. `s` is the largest donor's share of the cells, here 0.22. Entries are
the mean and the maximum over 64 cohorts, from a prototype.

| Change | Difference, best label | Best row or axis |
|---|---|---|
| None | 0.52, 0.70 | 0.56, 0.70 |
| Projection on 6 of the populations' components | 0.51, 0.69 | 0.51, 0.70 |
| A factor for each gene, with a log deviation of `0.5 s` | 0.43, 0.58 | 0.56, 0.69 |
| **The same with `0.75 s` to `s`** | 0.35, 0.58 to 0.30, 0.48 | 0.56, 0.69 to 0.55, 0.68 |
| `0.75 s`, and `1.5 s` for each value | 0.36, 0.55 | 0.47, 0.61 |
| `0.75 s`, and `s` for each gene and cluster | 0.35, 0.60 | 0.48, 0.58 |

Not built:

- Removing the donors' directions from the table. Its difference from the pool means would be those directions, without noise.
- Refusing a table whose best row exceeds the limit. Requests for chosen genes would make the refusal an oracle.
- Withholding the table until three donors have changed. An update after a withdrawal would have no genes.

## Choice

One factor for each gene costs no correlation and no fold change, only the comparison of levels between genes or sites. It is keyed by the set of donors, so
it changes with every addition or withdrawal, and preparing the same donors again gives no draw to average. It shrinks with the largest share, which
is rounded because a partner can divide a profile by a link. The shipped rule gives 0.30 and 0.48.

## The best row is mostly selection

I first took the best row for a leak of the same kind. Only an error of 22% in every cluster's mean brings it below the limit, which would spoil the
fold changes. But the score picks the best of about 130 estimates for each of 10 profiles and 3 versions, with the answer in hand, in genes that differ
between types only by their mix of donors. Donors of another cohort score 0.37. The winning estimate scores 0.31, and at most 0.55, in the
170 genes that did not select it. I left the rows unchanged, which was wrong: 0.3 of that is real, and [equal weights](donor-weights.md) halve it.

## Smaller factors

With equal weights, the factors follow the largest donor's weight instead of its share, rounded up in steps of `sqrt(2)` instead of 2. The difference of two versions then
gives 0.30 and at most 0.48, as before; with the old factors it would give 0.24 and 0.41. That buys 0.01 in [contrasts between types](release-profiles.md#contrasts-between-types).
