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

## Decision

A donor floor above 1 always corrects, because the floor forces donors to mix anyway. Otherwise `correct_donors` is
off: it gains 0.07 to 0.08 under strong effects, but costs purity when only composition differs, and it removes real
differences between samples. The labels of `mimitou`, for one, distinguish two samples.

An additive offset does not remove an effect that differs by type. On low counts with factors of deviation 0.8, `log1p`
leaves such an interaction, and meta-cells stayed 0.88 pure in donor after the correction.
