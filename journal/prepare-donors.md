# Donor floor and donor correction

## Problem

The first donor floor merged adjacent meta-cells of the split tree until each had enough donors. With the simulator's
mild donor effects that cost nothing (a floor of 5 of 8 donors: RNA purity 0.953 to 0.949). With strong batch effects
(each donor's features scaled by a log-normal factor of deviation 0.6), the tree separates donors before types, and a
floor of 3 merged whole types: protein purity 0.296 and accuracy 0.290.

## Options

Two simulations of 20,000 cells, one run each, with a prototype of the matching method. Accuracy varies by about 0.02
between runs. Each cell is protein purity / accuracy. "Composition" draws each type's donor shares from Dirichlet(0.7).

| Donor effect | No correction | Subtract donor means | Fit offsets with 20 cluster means | The same, floor of 3 |
|---|---|---|---|---|
| Mild | 0.914 / 0.851 | 0.917 / 0.873 | 0.916 / 0.856 | 0.916 / 0.857 |
| Strong | 0.881 / 0.774 | 0.911 / 0.836 | 0.911 / 0.856 | 0.911 / 0.839 |
| Composition only | 0.914 / 0.851 | 0.886 / 0.840 | 0.898 / 0.848 | 0.897 / 0.845 |
| Strong and composition | 0.909 / 0.768 | 0.889 / 0.804 | 0.903 / 0.834 | 0.901 / 0.833 |

Plain means mistake composition for a batch effect. Fitting the offsets with cluster means recovers about half of that
loss. The fit starts from the plain means: from zero offsets, strong effects would give each donor its own clusters and
leave no residual to fit.

## First decision

A donor floor above 1 always corrects, because the floor forces donors to mix anyway. Otherwise `correct_donors` is
off: it gains 0.07 to 0.08 under strong effects, but costs purity when only composition differs, and it removes real
differences between samples. The labels of `mimitou`, for one, distinguish two samples.

An additive offset does not remove an effect that differs by type. On low counts with factors of deviation 0.8, `log1p`
leaves such an interaction, and meta-cells stayed 0.88 pure in donor after the correction.

## Mixing by construction

Merging adjacent meta-cells counted donors but let one dominate (97% in one case), and it merged a patient's tumour with
whatever was next to it. Now the cells of small regions are dealt to meta-cells donor by donor, swaps keep the floor, and what
cannot be mixed stays local. No donor may have over half of a meta-cell: the others together then weigh as much as that donor, and
half is the strictest round limit that three donors can meet in ten cells with room for unequal cohorts.

Inputs: two simulations of 20,000 cells, `teaseq` and `mimitou`, with random donors. "Strong" scales each donor's features by a
log-normal factor of deviation 0.6, "composition" draws each type's shares of 8 donors from Dirichlet(0.7), and "three" has 3 donors
and strong effects. Each cell is accuracy (share of local RNA cells) with the method of 0.1.0; differences under 0.01 are noise.

| Variant | No effect | Strong | Composition | Both | Three |
|---|---|---|---|---|---|
| Donors ignored | 0.827 | 0.693 | 0.827 | 0.576 | 0.692 |
| Offsets, no floor | 0.824 | 0.821 | 0.816 | 0.812 | 0.820 |
| Offsets and floor | 0.822 (0%) | 0.817 (2%) | 0.812 (2%) | 0.805 (11%) | 0.709 (42%) |
| Also offsets for each of 20 clusters | 0.823 (0%) | 0.820 (0%) | 0.718 (2%) | 0.702 (2%) | 0.788 (3%) |
| The same, clipped to 0.2 of the donor's offset | 0.827 (0%) | 0.819 (0%) | 0.817 (2%) | 0.751 (2%) | 0.812 (5%) |
| The same, only along the donor's offset | 0.824 (0%) | 0.820 (1%) | 0.811 (2%) | 0.804 (11%) | 0.698 (38%) |
| Instead, same-donor distances times 1.1 in denoising | | | 0.815 (2%) | 0.811 (7%) | 0.737 (25%) |
| The same, times 2 | | | 0.810 (2%) | 0.801 (2%) | 0.811 (5%) |
| Chosen: times 1 + (floor / effective donors)², weighted offsets | | | | 0.799 (9%) | 0.810 (4%) |

With three donors, every meta-cell needs all of them, and the effect that an additive offset leaves is enough to separate them:
denoising sharpens it, since a cell's neighbours are its donor's. Offsets for each cluster, as in Harmony, were my first remedy.
They take a donor's subtypes for its batch effect, and purity fell from 0.82 to 0.73 (`experiments/cluster_offsets.py`). Preferring
other donors' cells as neighbours moves a cell only if such cells are nearly as close as its own donor's. It still costs up to 0.02 of
purity, so its weight falls with the number of donors. Regions of 12 or 24 meta-cells, a threshold of a quarter instead of a half,
and a second refinement changed nothing beyond noise.

A patient's tumour can be most of a donor's cells, and then it set the donor's offset. The fit now starts from zero, unless no cluster
relates the donor to the others, and weights a cluster by the root of the donor's cell count times the fourth power of the other
donors' share. Protein purity rose by 0.004 to 0.007 on "both", the `tumour` scenario and `mibi_breast`. Accuracy on `mibi_breast`
went from 0.68 / 0.84 to 0.71 / 0.86 in the two directions, which is about its noise.

**Correction is now the default whenever donors are known.** It gains 0.13 to 0.24 under strong effects, and loses 0.011 when only
composition differs.
