# match_score

## Problem

The first score was the cosine with the partner. It averaged about 0.83 whatever the accuracy, and the confident half of
the cells had 0.71 of the overall error rate; the target is 0.5.

## Options

Error ratio of the confident half, by family of tuning cases. Rows with several features are logistic regressions on up to
2,400 matched cells a case, with the four families weighted equally.

| Features | `teaseq` | `mimitou` | `fedmatch simulate` | Latent-factor generator |
|---|---|---|---|---|
| Cosine | 0.56 | 0.79 | 0.65 | 0.60 |
| Cosine times compactness ("similarity") | 0.52 | 0.77 | 0.59 | 0.57 |
| Support alone | 0.80 | 0.88 | 0.99 | 0.99 |
| Similarity, own compactness, norm, support and two more | 0.57 | 0.79 | 0.65 | 0.59 |
| Similarity and the margin to dissimilar candidates | 0.57 | 0.77 | 0.41 | 0.49 |
| Similarity and consensus among the 64 candidates (chosen) | 0.56 | 0.78 | 0.46 | 0.55 |
| Eight features by forward selection, with a search over 3,000 pairs | 0.53 | 0.73 | 0.50 | 0.55 |

Consensus reuses the candidates' dot products and needs no cut-off for "dissimilar". The spread of log support is the
third term: it is constant within a run, and lowers the score when compositions differ. The fitted coefficients are in
`matching/cells.py`. Refit them when the embedding's weights change.

## Limits

No feature brought `mimitou` under 0.7. Its labels are clusters within each of two samples, and whole clusters are matched
to their counterpart in the other sample. Mean score minus accuracy is +0.16 there, -0.02 on `teaseq`, and -0.06 to -0.08 on
simulations. A score without labels cannot know how fine the user's types are.
