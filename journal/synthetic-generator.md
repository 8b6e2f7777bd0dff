# The synthetic generator

## Problem

Three requirements conflict. The speed benchmark needs 14 sites of 1 to 3 million cells with 5,000 genes, so a cell may
cost about 15 microseconds. A site that loses its disk regenerates its source on another machine and must reach the
same dataset digest. And the data must be as hard as real data, or accuracy work is tuned on nothing.

## Counts: transcripts drawn from programs

The usual model computes a log-linear rate for every gene and draws a Poisson count from it. That is 5,000 rates,
exponentials and random numbers per cell, of which 92% yield a zero. By estimate (it was not built) this sits at the
time limit before any I/O. The chosen model is log-linear in 94 *programs* instead. A cell draws a Poisson count for
each program, then one gene per transcript from the program's 4,096-entry table: about 500 draws per cell. Each linked
gene is its own program, so its strength is set directly. The cost is that the RNA rates have rank 94 and that
overdispersion is per program, not per gene. The second generator (see `synthetic-accuracy-measure.md`) has neither
property.

| Step, seconds per million RNA cells on one core | First version | Now |
|---|---|---|
| Transcripts and CSR compaction | 8.3 | 5.5 |
| Poisson counts by inversion | 3.4 | 3.0 |
| Rates | 1.1 | 1.2 |

The transcript step gained from two changes made together and not timed apart: one linear congruential step per
transcript instead of a full hash, and a compaction loop with one store per gene instead of three.

Whole files, on a shared 32-core AMD EPYC virtual machine under load, process start included:

| Site | Threads | Wall, s | User, s | System, s | Peak RSS, MiB | File, GB |
|---|---|---|---|---|---|---|
| RNA, 1 million | 1 | 14 | 16.6 | 8.3 | 337 | 2.1 |
| RNA, 3 million | 4 | 29 | 41.3 | 21.7 | 403 | 6.2 |
| Protein, 5 million | 4 | 18 | 32.3 | 11.5 | 322 | 0.75 |

A further million RNA cells cost 12 s of user time and 7 s of system time, so the aim of 15 core-seconds is met for
computation and missed with the file write. The write is also serial, which is why four threads gain little. Gene
indices are 80% of the file. `uint16` indices would save 40% of it, but anndata's `to_memory` assigns the stored array
to a scipy matrix without conversion, and scipy specifies 32-bit or 64-bit indices. The files stay standard.

## Determinism: a counter-based generator

numpy's normal, Poisson and gamma samplers call libm, and their streams may change between releases. Here each value is
SplitMix64 of (stream key, cell id, column). Normal values are sums of five uniform values, which bounds them at 3.9
standard deviations; the exponential is a Taylor polynomial and 12 squarings. Because values are keyed by cell id, the
labels need no matrix, block size and thread count cannot matter, and two sites can measure one cell in different rows.
A test compares whole files between native code and `NUMBA_CPU_NAME=generic` with numpy's SIMD dispatch disabled.

## True partners in every scenario

Sites with different compositions cannot hold the same cells, which would leave `shifted` and `site-only` without
FOSCTTM or a ceiling. A separate paired sample would have needed its own preparation. Instead the two compositions p
and q are maximally coupled: a cell id is common to both sides with probability sum(min(p, q)). Of 20,000 cells, 14,313
were paired in `shifted` (seed 2) and 18,114 in `site-only` (seed 3).

## Calibration

The targets came from `teaseq` and `mimitou`: per-cell link correlations from -0.04 to 0.74, mostly 0.1 to 0.5; leading
eigenvalues of the marker correlation matrix of 8.6 and 10.6; a baseline accuracy of 0.7 to 0.8. The first guess matched
the link correlations and was still too hard. The wrong assumption was that links set the difficulty. The ceiling, which
uses no links, was low too: continuous factors outweighed the differences between related types.

Mean accuracy over seeds 1 to 3 at 20,000 cells, each row adding to the one above. The ceiling here has 16 components.

| Change | `balanced` | Its ceiling | `shifted` | `weak` |
|---|---|---|---|---|
| First version | 0.614 | 0.705 | 0.560 | 0.494 |
| Factor loadings down by a fifth to a third, less RNA noise | 0.663 | 0.774 | 0.615 | 0.442 |
| Differences between sibling types up by a fifth or more | 0.696 | 0.819 | 0.636 | 0.450 |
| Fewer housekeeping transcripts, brighter markers (frozen) | 0.702 | 0.826 | 0.656 | 0.449 |

At a million cells, seed 1 gives 0.764 (`balanced`) and 0.759 (`shifted`). Link correlations run from -0.07 to 0.69.
One mismatch remains: the leading marker eigenvalue is 5 to 6, so the simulated panel is less dominated by one axis
than the real ones.

## The model in release 0.5.0

`--seed` selects a *biology* as well as the cells: type proportions, gene programs, link strengths, which links are
useless, and noise levels. The panel and the hierarchy of types are the same in every biology.

| Part | Model |
|---|---|
| Types | 24 nested T, NK, B, monocyte and dendritic types, seven of them at about 0.3% to 1%. Their marker levels are model-written from common gating conventions; do not use them for annotation |
| Shared state | The type, a position on a trajectory towards a related type, and 6 continuous factors |
| Private variation | For each modality: 3 factors, noise per feature, a size factor, and batch effects for 8 donors |
| Markers | Poisson counts of a log-linear signal, background, and up to 6% spillover from adjacent channels |
| Linked genes | Real symbols. They follow their marker in part; most per-cell correlations are 0.05 to 0.5. Of the 30, two are anticorrelated and two are unrelated (16 in `weak`) |
| Lineage genes | 43 real symbols from the tables of [lineages](../docs/lineages.md), none of them linked, at model-written levels of 0.1 to 1 count for each cell, over ambient counts |
| Other genes | `GENE0030` to `GENE4999`, in 56 regulated programs of 60 genes and 8 housekeeping programs |
| Positions | Follicles 500 micrometres apart, with types in rings from the germinal centre outwards |

The sites of `fedmatch cluster up` share one biology and declare their lineages. Each has its own donors, cells and composition, so any protein
site can be matched with any RNA site, and no cell occurs at two sites.

### Tissue

The tissue scenarios add fibroblasts, endothelial and tumour cells, six linked markers for them, and the following.
The strengths are [calibrated](synthetic-tissue.md) on `mibi_breast` and `codex_spleen_stvea`.

| Part | Model |
|---|---|
| Positions | 24 images, three for each donor except in `carcinoma`. Cells lie on a lattice of 10 micrometres, in patches of one lineage. Rows are in image order |
| Composition | Lineages vary between donors and between sites, with log standard deviations of 0.4 and 0.5 |
| Spillover in space | On average 28% of a cell's signal comes from its four neighbours |
| Staining | A gain for each donor and marker, each image, and each image and marker; a background for each image and marker |
| Autofluorescence | One spectrum over the markers, with a brightness for each cell |
| Failed antibodies | Five markers have no specific signal, and any other fails in a donor with a probability of 4% |
| Tumours | Each donor's differs in half of the markers and gene programs, with a log standard deviation of 1.2 |
| Donor effects by lineage | In the RNA of `carcinoma`, each gene program has one for each donor and lineage, with a log standard deviation of 0.6. The lineages' shares vary between donors by 0.8 |
