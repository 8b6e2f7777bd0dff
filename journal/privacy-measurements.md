# Measuring disclosure

## Problem

The floors were built and tested one value at a time: a meta-cell, a pool, a label. An observer combines messages. The tests
in `tests/privacy/` were therefore written apart from the floors, and look only at what a real cluster delivers: the server's
calls, the releases that the partner stores, and the researcher's requests. The policy is the one that `init` writes, with its
lists opened and its floors unchanged. The sender's own export only scores an estimate, which favours the observer.

They use nothing that 0.1.0 lacks, so the same file measures both releases; its docstring has the command.

## Figures

Cohorts have 8 donors, 1,600 to 3,200 cells, 300 or more genes, and a log-normal factor of deviation 0.6 for each donor and
gene. "First" is this release as the tests first found it.

| Planted fact, and the observer's view | Measure | 0.1.0 | First | Now | Permitted |
|---|---|---|---|---|---|
| 29 genes of 40 cells each; linked directly | AUC for the meta-cells with one such cell | 0.995 | 0.66 | 0.66 | 0.68 |
| | Correlation with that cell's value | 0.77 | 0.11 | 0.10 | 0.25 |
| The same; link `A+gene` minus link `A`, three seeds | AUC / correlation | 0.97 / 0.56 | 0.63 / 0.08 | 0.63 / 0.07 | 0.68 / 0.24 |
| The same; released | AUC / correlation | 0.55 / 0.03 | 0.63 / 0.09 | 0.63 / 0.09 | 0.67 / 0.26 |
| A gene of one cell; `A+gene` | Share told from an absent gene | 1 | **1** | 0 | 0 |
| A gene of one donor; linked or released / `A+gene` | The same | 1 / 1 | 0 / **1** | 0 / 0 | 0 |
| Donor effects | Share of rows that one donor dominates, or with under three | 0.997 | 0 | 0 | 0 |
| One donor's clone; server / partner | AUC for the genes that it raises | 1 / 1 | **0.92 / 0.93** | 0.75 / 0.62 | 0.82 |
| The same | Pairs with its label | 30 | 0 | 0 | 0 |
| A donor withdrawn, or left out of a reordered and renamed source | Correlation with the donor's 98 genes | 0.96 | 0.54 | 0.52 | 0.60 |
| A donor added | The same | 0.96 | 0.15 | 0.21 | 0.52 |
| Two batches, then both with a seventh donor | The same | 0.83 | **0.84** | 0.13 | 0.65 |
| A copy of the donor column / columns derived from it | Record numbers received | 8 / 13 | 0 | 0 | 0 |
| 29 infected cells, and one infected donor | Share of their meta-cells that show | 1 | 0 | 0 | 0 |
| One edit in each of 29 tied meta-cells; same column, renamed copy or filter | Share that shows | 1 | 0 | 0 | 0 |
| The same, after a preparation with another linkable gene | The same | 1 | **1** | 0 | 0 |
| A gene that may not be released, linked | Messages sent | 31 | 0 | 0 | 0 |
| Releases | Share of label names and gene rows in the server's traffic | 1 | 0 | 0 | 0 |
| An unlisted researcher | Kinds of request answered, of 6 | 6 | 0 | 0 | 0 |
| Three exports and a site report | Readable by other users | 4 | 0 | 0 | 0 |

The permitted guess for a rare gene is the best of ten random poolings to three contributors, plus three standard errors. For a
donor it is the best mean of that donor and two others. For the clone it is chance plus three standard errors. Gene releases of
0.1.0 were already pooled, to ten contributors, so that row passes there too. It has no filters and no `site withdraw`.

## What was found

Each value met its floor in all four cases in bold.

| Cause | Fix |
|---|---|
| A link is scaled by its feature's deviation, which came from all cells and was not pooled. A suppressed gene changed the scale of `A+gene`, and a clone lowered that of its genes | Deviations from valid shared pools; see [the contributor floor](prepare-floors.md) |
| With that fixed, the clone still showed at 0.96: it shaped the principal components, and thereby the populations | The projection is fitted again on the shared cells |
| Datasets were compared in pairs | Every atom of their Venn diagram is checked; see [differencing](prepare-differencing.md) |
| Earlier labels were kept by digest, which any option changes | They are found by their cells; see [labels](release-labels.md) |

`test_local_cells.py` replaces the stored values of local meta-cells and gets the same bytes in every message. It passed from
the start, and that was misleading: all of the clone's influence entered during preparation.

One cohort of 29 genes is also too small to see a weak signal. `experiments/clone_profile.py` averages 16, for which the best
AUC without a clone is 0.56:

| Preparation | RNA | Protein | Clone cells in shared meta-cells, of 300 |
|---|---|---|---|
| Projection fitted again | 0.76 | 0.84 | Up to 14 |
| And the shared cells partitioned again | 0.78 | 0.67 | Up to 14 |
| And cells that are twice as near to a local centroid as to their own kept local | 0.59 | 0.59 | 0 |
| **As built:** those cells kept local; then the shared cells alone are denoised and swapped again | 0.54 | 0.56 | 0 |

## Tried without success

- The components of a wide matrix are not pooled, so they might locate a rare gene's cells within a pool. Adding the
  regression of the pooled gene on all 50 components raised the AUC from 0.65 to 0.66, and adding each row's leverage lowered it.
- A looser reference for two datasets, in which the donor has the 42% that the guard allows, permits 0.79. That would nearly
  have passed the three-dataset leak, so the tests use equal shares.

## Sampled preparations and local model cells

`python -m pytest -p journal.experiments.sampled_privacy tests/privacy` samples 70% of the cells in every preparation. Of 217 tests, five failed. Two are expected failures that pass with a sample. One sets its own sample, and one is a control that has to exceed the
limit with the weights of 0.4.0 and reached 0.56. The fifth is a figure: one of the clone's six AUCs was 0.84, where 0.82 is permitted. One cohort has a standard error of 0.11, so `experiments/clone_profile.py`
averages 32. Entries are the mean AUC that is farthest from 0.5, with a standard error of 0.02; one below 0.5 reveals as much as its complement.

| Case | RNA | Protein |
|---|---|---|
| No clone | 0.45 | 0.54 |
| A clone of 300 in 3,200 cells, under the rules of 0.4.0 | 0.58 | 0.36 |
| The same under the current rules | 0.59 | 0.32 |
| The same with a sample | 0.63 | 0.29 |
| A clone of 80 in 16,000 cells and about 5 of 1,000 model cells, fitted again | 0.65 | 0.41 |
| The same with only the first fit | 0.68 | 0.32 |

So the clone is not at chance, as the table above had it, with or without a sample. I did not find the path; the meta-cells keep most of their members from the first fit, which includes the clone.
A real model has at least ten times as many cells as that of the last rows. On average 41 cells of that small clone were shared in RNA and 17 in protein, beside other donors' cells and within the floors.
