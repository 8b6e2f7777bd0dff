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

## Seeds that miss a subtype

**Problem.** In `tests/method/test_accuracy.py`, 8 of 32 seeds matched 36% to 67% of the site-only protein cells, and the others 13%.
Those cells were confidently wrong: their mean `match_score` was 0.85, against 0.86 for the shared types.

**Cause.** The MAIT cells were always found, with a [deficit](method-support.md#missing-subtypes) of 9 to 13. The macrophages, in four
populations, had 3.5 to 8.1, and a population loses its support at about 4.4. The early rounds pair them with monocytes, so the embedding
is fitted to make the two alike, and how far it gets depends on the sample: the RNA monocytes gave them a share of 0.8% to 1.8%, against
their own 4.9%. Without sampling, 2 of 32 seeds still failed. The remaining 13% are in populations that mostly hold a shared type.

I first guessed that the EM stopped too early, and then that the partner's site-only cells voted for the macrophages. Both were wrong.

`experiments/subtype_rules.py` compares the rules; none has a new constant. Entries are protein / RNA. Accuracy is the difference in
thousandths. The first six rows are of four biologies and seeds, the last five of six others.

| Rule | Failing seeds of 32 | Simulated site-only cells unmatched | Accuracy, other simulations | Accuracy, real data |
|---|---|---|---|---|
| The embedding's deficit (before) | 8 | 0.77 / 0.52 | | |
| 64 iterations instead of 4 | 8 | 0.76 / 0.52 | 0 / +1 | 0 / 0 |
| The partner's unsupported populations do not vote | 25 | 0.69 / 0.52 | 0 / +1 | 0 / 0 |
| Unmatched from the limit of 3.2 on, without a slope | 0 | 0.87 / 0.65 | -5 / -7 | -2 / -7 |
| Beyond the limit, neighbours share their highest deficit | 1 | 0.83 / 0.52 | -4 / 0 | 0 / 0 |
| The deficit of the signatures instead | 0 | 0.59 / 0.40 | -14 / -7 | -3 / +11 |
| The embedding's deficit (before) | 8 | 0.56 / 0.74 | | |
| Unmatched only if both deficits exceed the limit | 0 | 0.52 / 0.70 | +3 / +1 | 0 / +7 |
| The larger deficit if both exceed it, and otherwise none | 0 | 0.52 / 0.70 | +6 / +3 | 0 / +7 |
| As before, and unmatched if both exceed it | 0 | 0.59 / 0.80 | -4 / -4 | 0 / 0 |
| The larger deficit if the embedding's exceeds it | 0 | 0.59 / 0.80 | -1 / -2 | 0 / 0 |

**None was kept.** The last rule is the best. It only unmatches more, and no real dataset loses accuracy. Of the 1,853 runs with missing lineages, traces and
dim markers, it changes 17 and refuses none. It finds 25% of the site-only protein cells of `cytof_blood` instead of 1%, and nothing more on the other real
datasets or in the parts `held-out` and `independent`, which took no part in the choice. Requiring both deficits would return 0.044 to the RNA of `mimitou` and 0.013 to that of
`teaseq`, but would match more site-only cells, and a wrong match is worse than none.

It was merged, and then removed again. It is one more heuristic, chosen from eleven on the test's own biology: on six new biologies, the unmatched share
still depended on the seed in three (0.00 to 0.59 in the worst), and exceeded 0.7 in one.

**Left.** On real data the compositions differ so much that a
missing subtype does not stand out. Over three seeds:

| Site-only cells | Share of the site | Matched | Median `match_score`; of right matches |
|---|---|---|---|
| `cytof_blood`, protein: granulocytes and four other types | 29% | 99% | 0.84; 0.87 |
| `cytof_marrow`, protein: basophils | 7% | 100% | 0.69; 0.87 |
| `cytof_marrow`, RNA: three types | 13% | 91% | 0.77; 0.87 |
| `mibi_breast`, RNA: plasmablasts | 6% | 100% | 0.87; 0.87 |
| `mibi_dcis`, protein: mast cells and neutrophils | 2% | 98% | 0.78; 0.87 |

The score ranks right matches above them with an AUROC of 0.59 to 0.90, so it is no safe filter. The basophils' case is a second expected failure.
A user who has labels can exclude such a type with a filter.
