# Site-only populations

## Problem

The first method left almost no site-only cell unmatched. The target is 70%, at a cost of at most 5% of the other cells.

## Options

Each row gives the share of site-only protein cells found when the threshold unmatches about 2% of the other cells,
averaged over all tuning scenarios. The case sets grew between rows, so small differences mean nothing.

| Score of a neighbourhood | Real | `fedmatch simulate` | Latent-factor generator |
|---|---|---|---|
| Similarity to the best partner | 0.03 | 0.00 | 0.39 |
| Its ratio to that partner's own best | 0.14 | 0.09 | 0.06 |
| Reconstruction error after a round trip through the partner | 0.23 | 0.48 | 0.01 |
| Votes from the partner's rows, smoothed by a kernel | 0.32 | 0.24 | 0.25 |
| The same with more weight on links, smoothed on a graph | 0.33 | 0.51 | 0.31 |
| Votes iterated as EM | 0.33 | 0.57 | 0.35 |
| EM, threshold relative to the squared 35th percentile (at 1.5% cost) | 0.51 | 0.73 | 0.39 |
| Gradient boosting on 51 such scores, cross-validated by biology | 0.25 | 0.68 | 0.00 |

The wrong guess was that a site-only cell is far from every partner. The PLS discards the direction that only one site
has, so the cell lands on its nearest relative. What it lacks is partners that prefer it.

An absolute threshold spent its cost on shifted cases, where low support is normal. Making it relative to the run's own
spread was the largest single gain. More EM iterations, the growth rate of support and products with distance ratios all
stayed near 0.65 on a larger set.

Groups of a few rows were often the rarest shared type. Exempting them raised macro recall on `teaseq` from 0.596 to 0.630,
and on simulated `unequal` cases from 0.774 to 0.801, and cost 0.003 of site-only recall.

## Cost and miss

Switching the detection off raises accuracy from 0.696 to 0.703 on real data, and from 0.840 to 0.857 on simulations. In
one full-size shifted case it unmatched 42% to 96%, by seed, of a type that was six times more abundant at the protein site.

Held-out recall is 0.60 to 0.80, so the target is missed on the protein side. A factor of 0.55 instead of 0.38, with larger
exempt groups, raised recall by 0.09 and cost 0.011 of accuracy everywhere; accuracy was preferred.
