# The second method: calibrated links, low capacity cost and a lineage vote

## Problem

On nine real datasets the first method scored 0.709 / 0.637 (accuracy / macro recall, protein to RNA), with 0.48 on
`mibi_breast` and 0.65 on `codex_spleen_stvea`. Parameter changes had gained at most 0.008.

Started from pairs of equal labels, a numpy prototype of that method scored 0.795 after two rounds and 0.763 after ten;
from its own start, 0.700. So both the start and the loop were at fault. Z-scoring each link per site asserts that the
sites have the same mean cell. In `mibi_breast` the mean protein cell is a tumour cell and the mean RNA cell a T cell, and
the capacity penalty then gave a quarter of the tumour to endothelium and another quarter to mesenchyme.

## What each change gained

One seed each in the prototype, without the verdict and without unmatching. Differences under 0.005 in the mean are noise.

| Step | Mean | `mibi_breast` | Spleen |
|---|---|---|---|
| First method without its support filter | 0.720 / 0.652 | 0.51 | 0.70 |
| Markers above a baseline, for any scale (needed for other reasons) | 0.700 to 0.710 / 0.67 | 0.52 | 0.73 |
| From 0.700: capacity penalty 0.03 instead of 0.2 in the first rounds | 0.719 / 0.680 | 0.54 | 0.73 |
| From 0.700: last link share 0.7 instead of 0.33 | 0.715 / 0.672 | 0.50 | 0.74 |
| From 0.700: a vote of all partners, sharpness 12 / 6 | 0.709 / 0.649; 0.693 / 0.594 | 0.53; 0.56 | 0.81; 0.86 |
| Links calibrated on the range over populations, with the low penalty | 0.735 / 0.674 | 0.67 | 0.76 |
| The vote only between lineages; negative noise clipped at 0 | 0.756 / 0.687 | 0.63 | 0.81 |
| All parameters tuned together | 0.772 / 0.710 | 0.70 | 0.81 |

Single changes of the production code, from 0.772 / 0.695:

| Change | Mean | Largest effect |
|---|---|---|
| Capacity penalty 0.15 | 0.750 / 0.682 | `mibi_breast` -0.10 |
| No vote and no link similarity in a cell's choice | 0.761 / 0.698 | Spleen -0.03, but its macro recall +0.05 |
| Own weight 0.5 instead of 0.9 in smoothing | 0.757 / 0.665 | `cytof_marrow` -0.07, which has 150 meta-cells |
| No row centring of links | 0.763 / 0.689 | `mibi_breast` -0.05 |
| Compactness exponent 1 | 0.765 / 0.692 | |
| No weighting of links by range over noise | 0.772 / 0.695 | Kept, because signatures need it |
| 14 early rounds instead of 8 | 0.769 / 0.699 | Weak links of the second generator +0.05 |

## The vote

A plain neighbourhood vote reached the spleen's target (0.86) and ruined fine types: `mimitou_shifted` fell from 0.60 to
0.45, because a large subtype outvotes a small one. Sharing votes within a lineage and using them only to choose between
lineages kept both. Its sharpness follows the site's distance to the partner's populations, 0.23 in the spleen and 0.10 in
`mimitou_shifted`. Voting per meta-cell equals voting per cell (0.770 against 0.769) at a thirtieth of the cost.

The spleen stays at 0.81; the target is 0.85. Its remaining errors are clusters high in F4/80 and CD106, or in CD71, that
are matched to macrophages and erythroid cells while their inferred labels are mostly B. A stronger prior reached 0.84 and
cost 0.04 of its macro recall. It would also call real macrophages B cells wherever dissociation has lost them, so it was
not taken. The vote costs 0.04 of macro recall on the second generator.

## Tuning

With 35 to 45 parameters and a noise of 0.02 a run, changing one at a time was useless. Each step of the search draws 220
to 360 cases, perturbs all parameters at random in opposite directions, and regresses the difference on the perturbation.
The cases are the real datasets, three random changes of composition of each, eight pairings of one dataset's proteins with
another's RNA, and simulations. All nine real datasets took part, so **their figures are not held out**. On the changed
compositions, which share their cells, tuning gained under 0.01, against 0.015 on the datasets themselves.

## No gain

| Option | Result |
|---|---|
| Matching 40 populations a side and nothing finer | 0.77 on `mibi_breast`, but a mean of 0.68 |
| Masses from the population coupling | 0.732 and 0.724 against 0.735 |
| Mixing each row's links with its population's | 0.735 and 0.723 against 0.741 |
| Keeping the round 0 vectors in every round; dropping random links | Tuned to zero |
| Absolute marker levels in round 0 | +0.002 |
| Covariance within meta-cells in the CCA | +0.001 |
| The full size factor for markers | `codex_pancreas` 0.63 to 0.74 against 0.80, as a few hormones dominate its cells |
| Normalising logarithms a second time | Spleen 0.60 to 0.78; they are now exponentiated first |
| A centred log-ratio relative to the lowest marker of its cell | Spleen as CLR 0.68 to 0.74, against 0.81 on other scales |

`mimitou_shifted` from RNA to protein lost 0.05 to 0.06. Its labels separate two samples that the links hardly do, and the
first method's pressure towards equal compositions helped there. Pooling is not the cause, and no single parameter restored it.

## Speed

For 2 million cells and 60,000 meta-cells a side, one process needs 4.6 core-seconds on a loaded machine: 1.0 for the final
assignment, 1.8 for the cells' choices and scores, and the rest for eight early rounds and the compactness pass.

| Option | Gain | Why not |
|---|---|---|
| Compactness from 10 cells of each meta-cell | 0.25 s | RNA to protein -0.002 |
| Final assignment on 8 components, or a tighter threshold | 0.1 s | RNA to protein -0.004 to -0.008 |
| Samples of 2,000 / 1,000 | 0.7 / 0.85 s of 6.7 | -0.001 to -0.004 / macro recall -0.05 |

The graph, masses and populations depend only on the dataset. They are cached in memory rather than stored, so that a change
of the method needs no new preparation; the first run on a dataset pays about 0.7 s.
