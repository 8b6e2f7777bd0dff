# Meta-cell purity

## Problem

A protein cell scores the label share of its partner RNA meta-cell, so the purity of RNA meta-cells caps accuracy. The
first version (2,000 variable genes, PCA, recursive 2-means on the components) had a purity of 0.79 on `teaseq`, 0.75 on
`mimitou` and 0.89 on simulations.

## Measure

Purity is the mean share of a cell's meta-cell that has its label; "macro" averages it over types. Labels are used only
for scoring. Groups: `teaseq` and `mimitou` each with the shifted version and two more random splits; four simulated
scenarios of 20,000 cells; three cases of a second, latent-factor generator ("other"). Variants ran in a numpy
prototype with LAPACK. One or two seeds each: purity differences under 0.003 are noise, as are accuracy differences
under 0.005 on real data and 0.02 on simulations. The defaults were tuned on these same inputs.

## Result

Production code before and after, both under the matching method of commit 15e27cc; three run seeds on real data.

| Group | RNA purity | Protein purity | Accuracy | Macro recall | FOSCTTM |
|---|---|---|---|---|---|
| `teaseq` | 0.788 to 0.822 | 0.743 to 0.763 | 0.732 to 0.745 | 0.587 to 0.623 | 0.081 to 0.077 |
| `mimitou` | 0.746 to 0.786 | 0.686 to 0.714 | 0.624 to 0.650 | 0.504 to 0.530 | 0.042 to 0.040 |
| Simulated | 0.890 to 0.953 | 0.866 to 0.927 | 0.795 to 0.872 | 0.739 to 0.865 | 0.056 to 0.045 |
| Other | 0.919 to 0.976 | 0.808 to 0.902 | 0.780 to 0.844 | 0.596 to 0.718 | |
| Simulated, 150,000 cells, 40 a meta-cell | 0.897 to 0.952 | 0.856 to 0.912 | 0.786 to 0.876 | 0.823 to 0.889 | 0.043 to 0.039 |

## What each change gains

Change in RNA purity when that one element is taken out of an otherwise complete prototype.

| Element | `teaseq` | `mimitou` | Simulated | Other |
|---|---|---|---|---|
| Smoothing on the cell graph | +0.014 | +0.016 | +0.021 | +0.026 |
| Symmetrised edges in that graph | +0.005 | +0.003 | +0.002 | +0.001 |
| Whitening by the differences between neighbours | +0.008 | -0.001 | +0.003 | +0.005 |
| Exchanging cells between neighbouring meta-cells | +0.005 | +0.004 | +0.001 | +0.001 |
| Weighting genes by (signal / noise)^(1/4) | +0.009 | +0.014 | +0.002 | +0.012 |
| 5,000 genes instead of 2,000 | -0.001 | -0.003 | +0.024 | 0 |

The real files hold only about 2,000 genes, so the last row cannot be judged on them. On the protein side, whitening
gains 0.009 and smoothing 0.037 on simulations. A size factor that sums square roots beat the mean of relative values on
`mimitou` (purity 0.713 against 0.704) and tied elsewhere; no size factor cost 0.011 on simulations. At 2,000 RNA cells
the changes together raise purity from 0.787 to 0.905 and macro purity from 0.671 to 0.839, so smoothing over 15
neighbours does not dissolve small types, as I had feared.

## What failed

| Option | Measurement |
|---|---|
| Shrinking noisy components by sqrt((variance - noise) / variance) | My first guess. +0.003 on real data, but -0.016 (macro -0.037) on simulations: rare types live in the trailing components |
| Keeping 15 or 30 components | 15: -0.047 on simulations. 30: simulated macro recall 0.759 against 0.812 |
| Unit-length cells (cosine distance) | Purity within 0.005 of Euclidean distance, never clearly better |
| Unscaled genes; square root; clipping at 5 | -0.028 on `teaseq`; no change; +0.008 on simulations and -0.004 on `teaseq` |
| Rebuilding the graph after each step; rank-weighted edges; 10 or 25 neighbours | Within noise |
| Storing the smoothed cell components | Accuracy +0.004, macro recall -0.002 to -0.005 on real data; with full smoothing, macro recall -0.006 to -0.020 |
| Smoothing the linked genes over cells | Accuracy -0.020 on simulations |
| Appending 14 diffusion components | Accuracy -0.005 on real data, -0.031 on the other generator |
| Meta-cell graph from raw or whitened means | Within noise, so it uses the coordinates of the partition |
| 12 cells a meta-cell, as slack for natural cuts | Purity -0.003 on real data |
| More meta-cells for small branches (count proportional to size^0.7) | Two cases of 150,000 cells: purity unchanged, accuracy -0.022, macro recall +0.014. Inconclusive, and impossible below 600,000 cells, where every meta-cell is at the floor |
| Weighting markers by their partial variance | Purity +0.004 on `teaseq`, 0 elsewhere once whitening is on |

`experiments/prepare_variants.py` has the code of the main rejected options.

## Robustness

Accuracy on `teaseq` and `mimitou`, mean of three run seeds.

| Input | `teaseq` | `mimitou` |
|---|---|---|
| Unchanged | 0.778 | 0.712 |
| One marker times 1,000 | 0.778 | 0.713 |
| Sorted by type | 0.782 | 0.701 |
| Two constant features | 0.777 | 0.705 |
| 20% of cells replaced by copies of others of their type | 0.775 | 0.705 |
| 1% all-zero cells on both sides, which count as errors (0.007 of the loss) | 0.769 | 0.692 |

A protein marker is measured relative to its own mean, so its unit cancels up to rounding. Genes share one unit, so the
size factor only caps each gene's share; the most expressed gene times 1,000 changed purity by -0.003 and -0.008.
All-zero cells go into one meta-cell, not into many: spread out, they would dilute every meta-cell, and counted towards
the floor they could leave one real cell's values in a mean.
