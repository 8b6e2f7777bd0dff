# Types that only one site has

## Problem

Such a type was matched to a relative with nearly the scores of right matches, and the rounds then fitted the two to each other, so shared cells went wrong too.
[Eleven rules](method-site-only.md) that leave it unmatched had failed. An independent analysis proposed the first two rules below.

## Rules

1. **Granulocytes are declarable.** Their absence from RNA is ordinary, and markers identify them. They are left out before round 0, because a later rule cannot undo the fit. They are a flag beside the
   nine lineages, since a tenth would renumber every stored call. If no mononuclear population remains, `myeloid` is not common. Requiring that every myeloid population is flagged failed: 6% of the
   neutrophils are dim.
2. **A displaced population gets a capped score.** A round trip leads to its partners, and back to the own populations that they resemble most. It is displaced if those resemble it less than a median
   pair does across the modalities.
3. **CD4 against CD8 T cells gets a capped score.** The ratio and its limit of 1.5 are those of the lineage tables. In RNA the round trip misses this case, because CD4 transcripts are sparse.

A cap changes no match. No rule has a fitted limit.

Entries are the shares of cells with a `match_score` of at least 0.55, for one seed, with rule 1 throughout. The first figure is of `cytof_blood`, `mibi_dcis`, `teaseq*` and `codex_pancreas`, on which
I chose, and the second of the other datasets. A left-out type is *distinguishable* if a classifier with labels separates it from its nearest relative at an AUROC of 0.9.

| Cap | CD4 or CD8 left out | Distinguishable types | Right cells of unmodified pairs |
|---|---|---|---|
| None | 0.74/0.53 | 0.83/0.63 | 0.817/0.812 |
| Rule 3 | 0.35/0.03 | 0.79/0.63 | 0.812/0.800 |
| Also all CD4 or CD8 cells whose odds are 12 times lower at the partner | 0.30/0.03 | 0.79/0.63 | 0.757/0.800 |
| Also every partner without the same call | 0.32/0.03 | 0.78/0.58 | 0.773/0.774 |

Rule 2 alone keeps 0.804/0.791 of the right cells. With the 70th percentile instead of the median, it caps 9 points more of the distinguishable types in the first half and 3 in the second; I kept the median.

## Result

Through `fedmatch.match`, with one seed. Entries are the shares of cells with a `match_label_score` of at least 0.7.

| Cells | 0.5.0 | Now |
|---|---|---|
| Neutrophils and mast cells of three datasets | 0.72 to 1.00 | 0.00 to 0.12 |
| CD4 or CD8 T cells left out of `cytof_marrow` or `mibi_dcis`, at most | 0.99 | 0.21 |
| 35 distinguishable types that are left out | 0.70/0.52 | 0.59/0.28 |
| 69 other types that are left out | 0.73/0.52 | 0.64/0.47 |
| Shared types, right and confident | 0.760/0.755 | 0.754/0.722 |

## What remains

- The RNA plasmablasts of `mibi_breast` went from 0.00 to 0.99. An independent analysis, which saw the same with rule 1, takes their partners for mislabelled plasma cells; I did not check that.

- CD4 and CD8 cells stay confident where the partner's other labels still hold such cells. Without its CD4 labels, 5% of the protein meta-cells of `teaseq` are CD4 T cells by their markers.
- Siblings and continua stay confident, such as naive against memory T cells, and cDCs. The links do not separate them.
- No gene identifies granulocytes, so those of an RNA dataset get only the cap.

## Cost

Over three seeds, mean accuracy on the real pairs goes from 0.783 to 0.784 for protein cells and from 0.782 to 0.786 for RNA cells. The RNA cells of `cytof_blood` gain 0.057, and those of `mibi_breast`
lose 0.029, of which 0.010 comes from [the unit of its genes](bugs/genes-per-million-lose-nk.md). The score's mean AUROC is unchanged. In `overlap`, 6 more of 591 runs succeed and none is over a quarter wrong.

Without the granulocytes in its denominator, a trace of doublets passed the verdict in one of the 672 runs of `traces`, which was 53% wrong. They now stay in it, and no run is over a quarter wrong.
