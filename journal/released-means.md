# Means that the floors distort

## Problem

In `mibi_dcis` under the default policy, a tumour gene was imputed in T cells at the tumour's level, and a gene of B cells read as 0, both without a flag.
A pool grew until no donor dominated it, across lineages, and got the background if that never happened. The flag compared only total signals. The same zeros
[described a dominant donor](bugs/dominated-pools.md).

Rules were chosen on the even genes and the markers of `mibi_dcis`. The odd genes and `mibi_breast` are held out. `experiments/released_means.py` gives the final figures.

## Pools

Entries are the genes, of the 585 with a population mean over 0.3, in which no population is off by a factor of 2 above a quarter of the peak. One secret.

| Pools stay within | Dominated pools suppressed | Reweighted at the end | Reweighted at once |
|---|---|---|---|
| Nothing | 107 | 117 | 125 |
| **A lineage** | 106 | **124** | 125 |
| A lineage and a cluster of the noise | 90 | 119 | 134 |
| A population | 73 | 105 | 116 |

- A bound alone gains nothing here: it turns values that are too high into zeros. It keeps the links and the flagged values from naming the wrong lineage.
- Reweighting at once makes the value of a small pool a multiple of a few other cells. At the end, the pool is large, and the others must have three contributors.
- The lineages come from plain means, because the stored calls read the pool means. The two agree for all RNA meta-cells of a simulated carcinoma, and for 85% to 92% of the protein ones.
- Without a donor floor the bound changes nothing (544 against 546 genes at a tenth of the peak), so those datasets keep their pools and their digests. They get the flags.

## The ceiling is the noise

Without the noise, 263 genes pass instead of 124. It may move a whole feature by half, and it is additive within a cluster.

| Noise | Genes; markers of 38 | Outcome |
|---|---|---|
| Unchanged | 124; 14 | Chosen |
| Proportional to each pool's signal | 147; 7 | Small bright populations lose more |
| The same, but never more than now | 150; 19 | It weakens the noise in every pool below its cluster's mean |
| Only in pools under half of that mean | 5% more genes; 2 more markers | Not worth a change of the noise |

Selecting a draw by the flags was not built: it conditions the noise on the measured means.

## Flags

A population is flagged if its released and measured means differ by a factor of 2. The measured mean is capped like a pool's and omits local cells, so one cell or clone sets no flag.

| Differences that do not count | Unflagged genes of 1,008 | Their values over 0.5 that are off by a factor of 2 |
|---|---|---|
| Under a quarter of the peak | 295 | 193 |
| Under a fifth | 250 | 89 |
| **Under a tenth** | 179 | 3 |

The prototype weighted a typical cell's signal by that signal. The product uses the plain mean, and so flags more of the sparse genes.

I first made the map omit a flagged feature entirely, to keep the flags from locating a donor. It then lacked 31 of the 38 markers of 61 donors, and CD19, CD14 and CD8A in the
simulated atlas, although only 5% of the values were off. So the map omits single values. A cell's imputed value mixes populations, so its status is still that of the worst one.

| Best correlation with a donor's deviation, or with its size, within a population | Its flags | With shuffled donors | Its released means |
|---|---|---|---|
| `mibi_dcis`, RNA | 0.38 | 0.39 | 0.66 |
| `mibi_dcis`, protein | 0.94 | 0.84 | 0.91 |
| `mibi_breast`, protein | 0.85 | 0.80 | 0.74 |

With under 40 markers and many donors, this statistic is mostly selection. The highest figures are of populations with a single flag, which says that one marker is off there.

That statistic missed a leak, which [an independent test found](bugs/flags-name-genes-of-one-donor.md). The map now omits more. [A second test](bugs/map-omissions-name-donor-genes.md) showed that
those omissions named a donor's genes too, so the flags now limit a donor's share of the measured mean.

## Fold changes

A mean under a tenth of the peak can be a withheld one, and a pseudocount of 0.01 made that a ratio of 6 to 7 log2. The pseudocount now includes that tenth. Flagging every such zero
instead would leave almost no gene. A missing population can be the brightest, so up to a tenth of a group may be missing, and the pseudocount grows by that share of a full expression.

## Result

Three secrets. The second figures are the values of a population that are unflagged, over 0.5, and off by a factor of 2 from its plain mean.

| Held out | Usable features, 0.5.0 | Now | Such values, 0.5.0 | Now, in unflagged features | Now, in the map |
|---|---|---|---|---|---|
| 1,007 genes of `mibi_dcis` | 518 to 530 | 86 to 90 | 1,760 to 1,877 | 12 to 30 | 198 to 206 of 27,000 |
| 39 markers of `mibi_breast` | 35 to 36 | 13 to 14 | 98 to 130 | 1 to 2 | 8 to 14 of 1,750 |

The rest are within a tenth of a high peak or three cells' signal, or rest on a population's two brightest cells or on one donor. Without a donor floor, 606 of those genes stay usable instead of 686.

## Cost

A dataset of 0.5.0 with a donor floor has to be prepared again. Whoever has the links or releases of both versions can subtract them, and sees the pools that changed.
Gene sets still take the majority of their genes' flags.
