# Simulated tissue

## Problem

Version 1 of the method scored 0.92 on the paired simulations, but 0.48 on `mibi_breast` and 0.65 on `codex_spleen_stvea`.
The simulator had none of the causes: its donors barely differed, its cells were independent of their neighbours, and
every population existed in every donor.

## Calibration

Each statistic is computed on standardised markers (arcsinh of linear values), with lineages as the simulation's labels.
The *residual* is a value minus the mean of its label, and for the last four columns also minus that of its donor.

| Data | Variance explained by the label: median / best marker | Donor's share of the residual: other cells / tumour | Correlation with the residual of the 4 neighbours | Slope on the neighbours' label means | Neighbours with the same label | First component's share of the residual |
|---|---|---|---|---|---|---|
| `mibi_breast` | 0.12 / 0.74 | 0.17 / 0.34 | 0.48 | 0.45 | 0.71 | 0.12 |
| `codex_spleen_stvea` | 0.18 / 0.60 |  | 0.12 | 0.43 | 0.49 | 0.23 |
| `balanced`, seed 1 | 0.18 / 0.64 | 0.02 | 0.04 | 0.08 | 0.60 | 0.21 |
| `balanced`, seed 2 | 0.13 / 0.70 | 0.02 | 0.04 | 0.12 | 0.61 | 0.15 |
| `imaging`, seed 1 | 0.12 / 0.54 | 0.12 | 0.25 | 0.37 | 0.55 | 0.32 |
| `imaging`, seed 2 | 0.08 / 0.53 | 0.14 | 0.29 | 0.37 | 0.69 | 0.23 |
| `tumour`, seed 1 | 0.09 / 0.49 | 0.12 / 0.34 | 0.24 | 0.39 | 0.61 | 0.33 |
| `tumour`, seed 2 | 0.06 / 0.70 | 0.15 / 0.35 | 0.27 | 0.38 | 0.69 | 0.24 |

The noise level of `balanced` was already realistic. What it lacked is structure in the noise: the donor share and both
neighbour statistics. The first component remains stronger than in either real section.

| Attempt | Result |
|---|---|
| Half of the signal from neighbours, 8 failed antibodies, three times the autofluorescence | Too harsh: the label explained 0.03 to 0.06, the slope was 0.69 and the first component 0.31 to 0.41 |
| Tumour variants with a log standard deviation of 1.1 in 40% of the features | Donor share 0.27 to 0.31; version 1 scored 0.64 |
| 1.3 in 60% | Donor share 0.40; version 1 scored 0.49 |
| 1.2 in 50% | Chosen: 0.34, as in `mibi_breast` |

## Design

Spillover needs a cell's neighbours, while the writer generates blocks of cells independently and in bounded memory. A
neighbour search over random positions would need the whole image. On a lattice, the neighbours of cell `i` are `i ± 1` and
`i ± width`, and the counter-based generator can recompute any cell from its id. That costs five evaluations of the rates
a cell. Changing the existing scenarios was ruled out, because registered synthetic sites regenerate their source.

## Version 1 on the result

20,000 cells, five biologies, three seeds. A failed run counts as accuracy 0, and is left out of the other columns.

| Data | Accuracy, protein to RNA | Protein cells with a wrong lineage | Shared protein cells unmatched | Failed biologies |
|---|---|---|---|---|
| `imaging` | 0.61 | 2% | 17% | 0 |
| `codex_spleen_stvea` | 0.65 | 14% | 15% | |
| `tumour` | 0.50 | 10% | 5% | 1 |
| `mibi_breast` | 0.48 | 50% | 0% | |
| `missing-lineage` | 0.53 | 24% | 11% | 1 |
| `one-lineage` | 0.21 | 35% | 11% | 2 |

The scenarios reproduce the loss of accuracy, the unmatched shared cells and the confidently wrong runs. They understate
the wrong lineages of `mibi_breast`. A likely cause, which was not tested, is that its RNA site has one patient's tumour and
the simulation has eight. The AUROC of `match_score` is also higher than on the real sections: 0.69 to 0.78, against 0.47 and 0.65.
