# Fewer steps, bytes and cycles in the rounds

## Problem

In the burst, the busiest one-core site has 20 runs and about 10 s. At 5.6 MB a run, its 100 Mbit/s link alone needed 9 s,
and each of a run's 26 steps cost a round trip of 40 ms, an audit entry and a flush. A run that left out a lineage took four
times the CPU time of another.

## Measure

Costs are those of the RNA site in a simulation with 60,000 meta-cells and 30 links, from round 0 to the final state, with
verified reads and without the daemon. The restricted run has 36 links and leaves out 10% of the meta-cells. Times are
medians of nine repeats on a shared machine at a load of 50 to 110, and vary by 10%.

Accuracy entries are differences from the code before this work, **in thousandths**, protein to RNA / RNA to protein. The groups
are 4 full-size simulations (one of them `weak`), the 10 real datasets, 7 simulations of 20,000 cells, and 3 such `weak` ones.

## Each change

| Change | Steps | Upload, MB | Download, MB | Site, ms |
|---|---|---|---|---|
| Before | 26 | 5.63 | 4.05 | 131-145 |
| The lead aligns the scores; the two remaining exchanges have 8 bits | -14 | -1.46 | -1.46, +0.35 | |
| 4-bit scores in place of 8-bit unit vectors | | -0.36 | | |
| Final directions: 24 dimensions, as 4-bit differences from the population's; narrowest indices | | -1.14 | -1.35 | |
| Cholesky whitening, kernels over tiles, no copy of the frame's components, distinct slot keys; timed with the rows above | | | | -76 |
| Half of the sample in rounds 0 to 3, three quarters in 4 and 5 | | -0.5 | -0.12 | -4 |
| After | 12 | 2.17 | 1.44 | 55-59 |

Checkpoints fell from 2.6 to 1.2 MB, nearly all in the last one. An open run holds 3 MB beside the 12 MB of components that the
runs of a dataset share.

| Group (seeds) | Accuracy | Standard error | Macro recall |
|---|---|---|---|
| Full (16) | +0.5 / +2.4 | 1.4 / 1.4 | 0 / 0 |
| Real (36 that had decided nothing) | -0.8 / -1.5 | 0.5 / 0.9 | 0 / +1 |
| Small (16) | +0.5 / -0.8 | 0.3 / 0.9 | +1 / -3 |
| Weak (40) | -2.1 / +2.5 | 1.6 / 2.7 | -2 / +2 |

The real datasets' first 36 seeds gave -0.6 / -2.5. Before the masses below were added, the correlation of imputed genes
went from 0.2831 to 0.2843 on `teaseq`, and from 0.2588 to 0.2587 on `teaseq_shifted` (6 seeds).

## Rounds without an exchange

A summary's unit vectors and the next round's first scores are the same numbers up to scales, so they are now sent once. A
prototype of this had lost 5. Scores must be whitened on the new pairs *with the ridge*, whose term `ridge * L.T @ L` only
the site knows. With that matrix in the summary, the lead computes what one exchange would.

The shards therefore see two things that only the server and the partner saw or could derive before: each sampled row's
length, and that matrix. Round 0's summary still has no scores, which costs the exchange of round 1.

## Restricted runs

Such a run built a graph, populations, masses and denoised links for the kept meta-cells. The last three columns are from 286
real runs with partial overlap.

| Computed again | Site, ms | Accuracy | Succeeded | Over 10%; over 25% of a wrong lineage |
|---|---|---|---|---|
| Everything | 528 | | 172 | 22; 4 |
| Nothing | 56-66 | +1.1 / +0.4 | 170 | 15; 0 |
| **The masses, on 4,000 rows** | 71 | +2.1 / -1.2 | 171 | 16; 0 |
| Also the populations, if a quarter of them is lost | | +1.6 / -0.5 | 175 | 25; 4 |

The guess was that populations would matter and masses would not. But with stored masses, RNA to protein lost 19 on
`mibi_dcis` and 8 on a `missing-lineage` simulation; with new ones, 13 and 2. The stored populations are coarser. They leave
0.1% more cells of shared types unmatched in those real runs, and 4.6% more in one small simulation of the tests.

## Rejected

These have 3 to 20 seeds, so standard errors are about 2, 1, 2 and 2 to 5.

| Variant | Full | Real | Small | Weak |
|---|---|---|---|---|
| One exchange in every early round (19 steps) | -4 / -4 | +1 / -1 | 0 / +1 | -2 / -8 |
| The chosen design, but 4-bit links; the rows below have them too | 0 / +2 | 0 / -2 | 0 / 0 | -2 / +5 |
| Full samples | -4 / +3 | 0 / -1 | 0 / 0 | +1 / +7 |
| Full samples, no lengths, and the penalty's diagonal | -2 / +3 | -2 / -5 | -1 / -4 | -3 / +7 |
| Full samples, over-relaxed early and damped late | -1 / +1 | +1 / -2 | -2 / +1 | +5 / +5 |
| Half samples to round 5, jitter 0.38 | -3 / -5 | +1 / -3 | 0 / -3 | +3 / +9 |
| Half samples to round 6, ridge 0.13 | -3 / +3 | -1 / -1 | -2 / -4 | -5 / -5 |
| Ridge 0.05 | +1 / +4 | -1 / -2 | +1 / +1 | +3 / +9 |
| Ridge 0.03 | -2 / 0 | -2 / -3 | +2 / -2 | -1 / +8 |
| PLS on unsmoothed components, as before | -2 / -2 | +1 / -1 | 0 / -4 | +2 / +2 |

- **4-bit links** save 0.3 MB, and their error is far below the lead's jitter. Mean accuracy hid their cost: on a small
  `balanced` simulation, macro recall from RNA to protein fell by 10. With 8 bits for the scores or the final directions
  instead, it did not recover.
- A lower ridge and over-relaxation gain on `weak`, but tend to lose on the real datasets, which count for more.
- Against the chosen design, more pairs in round 7 lose 2 / 3 on the real datasets, and fewer gain nothing on new seeds.
  Unsmoothed components in the last fit alone give +0.5 / +0.7 there, and -2.0 / -0.6 at full size.
- The lineage header keeps its round trip: it decides which meta-cells may be in the first summary.

`experiments/round_variants.py` has the variants that are more than a constant.
