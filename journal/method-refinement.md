# The refinement loop

## Problem

The first method (commit 319fce7) matched on the links once, then on a 16-component PLS embedding for 12 rounds. It scored
0.720, 0.563, 0.586 and 0.486 on `teaseq`, `teaseq_shifted`, `mimitou` and `mimitou_shifted` (one seed), 0.02 to 0.03 below
the prototype that it followed. Fitting the same CCA on pairs of equal labels raised the mean over all tuning cases from
0.588 to 0.755, so most of the loss was in the pairs. FOSCTTM on `teaseq` rose from 0.103 after one round to 0.122 after
12: the embedding learned its own errors.

## Measure

"Real" is the four public datasets, eight random splits of them and four versions with types removed from one side.
"Simulated" is the five scenarios at 20,000 cells for three tuning biologies of `fedmatch simulate` and three of a
throwaway latent-factor generator with weaker links. Entries are accuracy / macro recall, one seed. Differences under
0.005 (real) and 0.01 (simulated) are noise. The defaults were tuned on these inputs.

## What each part gains by itself

The final code with one part removed and the verdict off.

| Variant | Real | Simulated | Rare recall | FOSCTTM, `teaseq` |
|---|---|---|---|---|
| Final | 0.696 / 0.567 | 0.840 / 0.760 | 0.491 | 0.076 |
| Links only in round 0 | 0.667 / 0.545 | 0.783 / 0.689 | 0.406 | 0.081 |
| Equal link weights | 0.666 / 0.542 | 0.754 / 0.677 | 0.393 | 0.079 |
| Links standardised on the sample, not the pairs | 0.684 / 0.561 | 0.840 / 0.758 | 0.488 | 0.076 |
| No regression of links on the components | 0.689 / 0.564 | 0.838 / 0.758 | 0.493 | 0.076 |
| No jitter | 0.691 / 0.563 | 0.837 / 0.749 | 0.479 | 0.081 |
| Equal masses | 0.684 / 0.560 | 0.834 / 0.743 | 0.456 | 0.075 |
| Global threshold | 0.689 / 0.559 | 0.823 / 0.715 | 0.421 | 0.074 |
| Capacity penalty 0.3 throughout | 0.669 / 0.562 | 0.836 / 0.764 | 0.507 | 0.077 |
| Capacity penalty 0.03 throughout | 0.700 / 0.572 | 0.840 / 0.756 | 0.490 | 0.075 |
| Equal edge weights | 0.703 / 0.572 | 0.838 / 0.754 | 0.484 | 0.076 |
| 4 / 7 / 20 early rounds (accuracy) | 0.685 / 0.692 / 0.703 | 0.804 / 0.831 / 0.836 | 0.437 / 0.484 / 0.494 | 0.075 |

Lowering the penalty gradually and weighting the edges show no gain beyond noise here. They were chosen on earlier
prototypes, where edge weights raised rare recall from 0.336 to 0.359 and a constant low penalty trapped weak cases.

## How it was found

1. **Links in every round.** Giving them half of the dot product raised the mean from 0.588 / 0.442 to 0.609 / 0.485 and
   stopped the drift. Weighting them by agreement then added 0.03, mostly in weak cases (0.437 to 0.592).
2. **The pivot filter was harmful.** Keeping 90% instead of 70% gained 0.025. With capacities, keeping 85% instead of all
   lost 0.014 on real and 0.034 on simulated data. Low similarity marks rare types more than wrong pairs.
3. **Composition.** Started from the true pairs, `mimitou_shifted` fell from 0.617 to 0.51, so the objective was at fault
   and not the search. Entropic unbalanced transport (`experiments/method_variants.py`) showed the effect of freeing the
   marginals: `teaseq_shifted` scored 0.506, 0.535, 0.588 and 0.619 at penalties 10, 1, 0.3 and 0.03. Masses from the true
   type ratios gave a further 0.035 on real data, which bounds what better masses can do.
4. **Back to an assignment.** Copies with logarithmic costs reproduce the unbalanced penalty, and jitter the entropy
   (FOSCTTM 0.091 without, 0.081 at 0.4, 0.086 at 0.8). That keeps the certificate and needs no exponential.

## No gain, or a loss

| Option | Result |
|---|---|
| Growing from 4 to 16 components | 0.519 against 0.588 |
| Deeper smoothing of links | 0.548 against 0.588; at 300,000 cells it helped one generator and hurt the other |
| Whitening the links | +0.024 on the first method; nothing once links were weighted, and up to -0.16 in weak cases |
| Masses from kernel density or graph diffusion | Equal to leverage or worse, and costlier |
| Fitting the PLS on smoothed components | -0.007 real |
| Adding within-meta-cell covariance to the CCA; annealing its ridge; centring links locally | Within noise |
| Round 0 link weights from held-out moments | -0.011 to +0.015 simulated, depending on the exponent |
| Weighting links by their smoothness alone | -0.057 simulated: useless links can be smooth |
| Selecting among solutions by link agreement | Runs started from the truth had lower agreement (0.567 against 0.576) and higher accuracy |
| Stopping by held-out links | Not built: accuracy no longer falls with more rounds |
| Several chains with a consensus | Not built or measured |

Still open: weak cases are bimodal. The latent-factor generator's weak case scores about 0.6, and holds 0.85 when started
from the truth.

## Cost

At 2 million cells and 60,000 meta-cells a side, in one process on a loaded machine: 3.9 core-seconds for both sites and the
lead, 7.0 MB upload a site, and 31 steps plus 11 halves. At 540,000 meta-cells (a tiled dataset) the peak of numpy's
allocations was 353 MiB at a site and 629 MiB at the lead.

| Choice | Real | Simulated | Decision |
|---|---|---|---|
| Final: 8-bit summaries, 16-bit scores, simultaneous PLS updates | 0.696 / 0.567 | 0.840 / 0.760 | |
| Unrounded summaries, an upper bound for 16 bits | 0.694 / 0.565 | 0.839 / 0.759 | 8 bits: no loss, and 16 would add about 4 MB |
| 8-bit scores | 0.694 / 0.565 | 0.839 / 0.759 | 16 bits: a block has one scale, so one outlier would coarsen all rows; costs about 1.3 MB |
| Alternating PLS updates | 0.698 / 0.566 | 0.842 / 0.763 | Simultaneous: ten fewer round trips |

The default sample is 4,000. At 8,000 an early solve took 0.12 s against 0.05 s and the upload 12.2 MB, with no gain on
the full-size case.
