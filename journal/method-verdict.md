# The verdict

## Problem

With shuffled links the method still converges: accuracy is 0.0 to 0.27, the leading canonical correlations are over 0.9,
and the ten best links agree at up to 0.85. A threshold on any of these would pass nonsense on one dataset and fail good
runs on another. Repeating the run for each fold and permutation would cost hundreds of runs.

## Link test

A held-out link's covariance under a polynomial coupling on the other links is a sum of products of the two sites' moments.
The lead can therefore test 1,999 permutations in 35 ms, and the null distribution is exact for shuffled links.

Standard scores against the null on nine weak tuning cases (`experiments/method_variants.py` has two of the alternatives):

| Statistic | Four latent-factor cases | Five of `fedmatch simulate` |
|---|---|---|
| Second moments (a Mantel test) | -0.4 to 1.5 | 1.9 to 5.5 |
| Mean similarity to the nearest partner | 0.2 to 1.9 | 2.3 to 5.5 |
| Third moments of three different links | 0.2 to 1.8 | 0.2 to 7.5 |
| All third moments | 0.5 to 3.7 | 3.5 to 11.6 |
| The same, weighted by each link's smoothness | 0.2 to 3.3 | 5.0 to 13.9 |

Markers are high in few cells, so third moments carry much of the signal. Raising the smoothness exponent to 1.5 and
weighting all terms equally lowered the largest p-value over 40 weak simulations from 0.030 to 0.007. An adaptive statistic
that searches for a block of agreeing links gained about one case in 40 more and was left out.

Three cells with extreme values in ten features failed a correct run, so links are clipped and rows are limited in norm.

Five correct links reached p = 0.85 and seven 0.24, so the limit depends on the link count. With the final limits, none of
180 runs on 5, 7, 9 or 12 random correct links failed.

## The test that was not enough

The first evaluation on the second generator failed all three weak cases, whose matchings are 90% accurate. On eight other
seeds p ranged from 0.01 to 0.48. Twelve useful links among 28 give too little evidence at the level of moments. The
evidence is in the geometry, which appears only after refinement:

| After round 9 | Correct matchings (accuracy over 0.8) | Best of six shuffles of each dataset |
|---|---|---|
| Supported share | 0.87 to 0.95 | 0.74 to 0.85 |
| Distance to the partner over distance within the site | 1.36 to 1.62 | 2.53 to 2.69 |

Neither separates alone on all data. Shuffled `teaseq_shifted` reaches a ratio of 1.59, but a share of 0.77. Sites of 200
meta-cells reach a share of 0.90 when shuffled, hence the minimum of 500 rows. The limits (0.82 and 2.0) are empirical and
have no null distribution. Of 444 fresh shuffles, 177 reached the fit test and none passed it; 4 passed the link test, as
its 1% level predicts.

The fit test passed independent noise, which coincides with anything. Requiring a high canonical correlation was a wrong
guess: size factors give noise a dominant component, with correlations up to 0.97. The spread of the correlations between
links separates it (0.04 to 0.07, against 0.18 to 0.45), and that check now applies to every run.

## Left

Four of nine weak cases of the latent-factor generator (15 links, 12 of them useful) fail, although some of their matchings
are about 65% accurate. A null made of whole shuffled chains would have more power, at several times the cost of a run.
