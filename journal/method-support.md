# Support and the verdict of the second method

## Problem

When a site lacked lineages, the first method often succeeded and was wrong: 73% of the partial-overlap runs were safe
(failed, or at most 10% wrong lineages). Its verdict was three stacked rules, and passed 40% of the runs with 6 to 12 wrong
links. The targets are 95% safe with half of the overlapping cases succeeding, no failure on unmodified data, at most 1% of
wrong links passing, and 90% of sets of 12 correct links passing.

## Link test

On 64 populations a side, a whole small matching costs 0.3 ms, so it can be repeated for each permutation. Share of sets of
12 correct links on real data that reach p <= 0.005, in a prototype:

| Statistic | Power |
|---|---|
| Third moments, like the first test | 0.39 to 0.82 |
| Correlations between links (Mantel) | 0.79 |
| Similarity of the nearest populations | 0.84 to 0.95 |
| Mutual information of the links under a mutual-nearest coupling | 0.95 |
| Agreement of the two geometries under that coupling | 0.37 |
| Each link's own range, or its share of positive cells | 0.01; 0.31 |

A sum of the information, the similarity, the geometry and the Mantel statistic had 0.98, but passed only 2 of 8 weak cases
of the second generator, and `codex_pancreas` (10 links) failed with some seeds. Re-weighting the links and coupling again,
four times, passes 5 of those 8 with 0.95 on real subsets; the geometry was then dropped, so less leaves a site. The other
three fail although two of their matchings are 68% and 87% accurate. The first method passed most of them by an empirical
fit test without a null distribution, which is also how it passed wrong links.

The permutations are fixed. With the run's seed, a borderline verdict changed with the seed, and a user could have tried
seeds until wrong links passed. Over 24 partitions, `codex_pancreas` has p from 0.002 to 0.007.

Shuffled links and permuted gene names then passed in 1 of 1,020 runs, but data whose values were permuted independently for
each feature passed in 4.4%, and in 13% with all links. A sparse gene and its marker both have a wide range, so the genes
are not exchangeable. Candidates for a second criterion, on 59 such runs and 225 sets of 12 or more correct links that passed:

| Criterion | Structureless runs refused | Correct sets refused |
|---|---|---|
| Correlation of the two sites' link correlations | Overlaps every weak simulation | |
| Spread of a site's link correlations, under 0.13 | 59 | 0 |
| Nearest-population similarity against shuffled populations | 49 | 6 |
| The same with the mutual information | 55 | 6 |
| Also the covariation of the site's links (chosen) | 58 | 3 |

The spread separates best here, but it also falls with the number of types: a panel with two markers for each of 30 types
would be refused. In the chosen sum, the similarity would pass it.

The test is no guard against disjoint lineages: contamination and spillover reproduce the markers' true correlations, so many
such pairs of sites pass it.

## Support

The wrong guess was that a population without a counterpart fits badly after the loop. The loop makes it fit: protein B cells
and RNA myeloid cells, each missing at the other site, had a link similarity of 0.81 and an embedding cosine of 0.93, above
those of the shared T cells. Only quantities that are not fitted separate them. Their signatures agreed at 0.13, against 0.54.

Designs, on 145 to 182 subset cases with one seed. *Succeed* is among those with a shared lineage.

| Design | Safe | Succeed | Cost on unmodified data |
|---|---|---|---|
| Link test alone | 0.55 | 0.75 | None |
| Gradient boosting on 50 features of a population, each dataset left out | 0.62 | 0.78 | 30% of `mibi_breast` unmatched |
| The same with absolute marker levels | 0.70 | 0.78 | 38% of it, and 27% of the simulations |
| Logistic regression on features of the whole run, left out | 0.86 to 0.90 | 0.31 to 0.36 | `codex_pancreas` fails, and the other tissues nearly |
| One score trained end to end, with up to ten features | 0.92; 0.85 left out | 0.29 | It learns to refuse noisy data, and never unmatches |
| Signature similarity and lineage deficit (chosen) | 0.81; 0.72 left out | 0.52 | 3 of 10 simulated tissues fail |
| The same, with doubt rising with the spread of the compositions | 0.85; 0.76 left out | 0.41 to 0.49 | 4 of 10, and more changed compositions |

On blood the chosen design is safe in 89% of the cases. The remainder is mostly tissue. There the cells of a single lineage
still vary in the other lineages' markers, through spillover from their neighbours, so T cells alone look like a noisy whole
spleen; and good populations of unmodified tissue have signatures (0.2 to 0.35) as poor as absent ones in blood. No threshold
separates the two. Some cases can only be safe by failing, because over 10% of the lineages are wrong even on the whole data.

The limits were chosen on the same cases, and the figures with a dataset left out are 0.09 lower. A filter on whole datasets
avoids the problem, which is why the failure message recommends one.

Weak links lower the support of every population, so four weak cases of the second generator
were doubtful although their matchings were right. The limit of doubt therefore falls when the two compositions
agree closely, which rescued them and changed no partial-overlap case to unsafe. A convex penalty on abundance gained nothing.

## Missing subtypes

Signatures do not see a missing subtype beside a shared one. The first method's EM on votes does, but it also unmatched 15%
of the spleen. It now runs on populations, and its result counts in units of the run's typical difference in composition.
With a constant floor under that unit, 5% of `mimitou`'s RNA cells were unmatched. A floor that grows with the distance in
the joint embedding brought that to 1% at most in the tuning runs, with 81% of the simulated site-only cells found. Scaling by
the median distance with links included did not help. On the second generator, whose compositions differ everywhere, it finds
almost none, where the first method found over half.

## match_score

Mean AUROC on the real datasets, protein / RNA, with each dataset left out of the fit:

| Features | AUROC |
|---|---|
| The first method's score | 0.64 / 0.66 |
| Agreement with the partners of the neighbouring meta-cells | 0.66 / 0.74 |
| Also the similarity to the partner | 0.69 / 0.78 |
| Also the populations' link similarity | 0.70 / 0.78 |
| Eight of 30 features, by forward selection | 0.70 / 0.78 |

The consensus among a cell's candidates added nothing to these, so its kernel was removed. The target of 0.78 is missed on
the protein side: whole clusters are confused with similar ones, and those cells agree with their neighbours.
