# From meta-cell pairs to cells

## Problem

With nearly correct pairs, cells still chose mixed partners, and types without a pair nearby could not be chosen at all.
Groups and notation are those of [method-refinement.md](method-refinement.md).

## What each part gains by itself

| Variant | Real | Simulated | Rare recall | Pairs chosen by some cell |
|---|---|---|---|---|
| Final | 0.696 / 0.567 | 0.840 / 0.760 | 0.491 | 62% |
| No compactness | 0.675 / 0.555 | 0.828 / 0.756 | 0.495 | 94% |
| No exemplars | 0.697 / 0.564 | 0.840 / 0.755 | 0.475 | 68% |
| Final threshold factor 2.5, not 15 | 0.696 / 0.559 | 0.837 / 0.738 | 0.447 | 67% |
| Final assignment on 32 components, not 16 | 0.697 / 0.568 | 0.840 / 0.760 | 0.494 | 62% |

- **Compactness** turns the cosine with a meta-cell's mean into the mean cosine with its cells. It concentrates cells on
  fewer partners. Imputed genes still beat the label mean; an exponent of 1.5 gained 0.004 more on real data, but left half
  of the pairs unused and has no such derivation. It costs a pass over all cells; a subsample would average fewer cells
  than the privacy floor.
- **A low final threshold** matters because only paired meta-cells can be chosen. A wrong pair does no harm to a cell,
  which compares itself with the partner's vector.
- **16 components** cut the final solve at 60,000 meta-cells from 2.35 s to 1.13 s.
- **The restricted search** keeps the gain of a full one: 64 local candidates scored 0.699 / 0.557 on real data, and all
  pairs 0.700 / 0.562.

## Rejected

| Option | Real | Why not |
|---|---|---|
| Nearest partner (reference for this table, numpy prototype) | 0.660 / 0.539 | |
| Mean shift towards the mode of the partner's rows | 0.659 / 0.522 | Rare recall fell from 0.263 to 0.183 |
| Averaging the cell with similar meta-cells of its site | 0.669 / 0.537 | Rare recall 0.239, and a second search |
| Mapping the cell through its neighbours' partners | 0.667 / 0.532 | Rare recall 0.232 |
| Penalising hubs | 0.642 / 0.540 | The hubs are the pure meta-cells |
| Compactness | 0.681 / 0.554 | Chosen |
