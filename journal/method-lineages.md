# Lineage calls

## Problem

The [support](method-support.md) could not tell that a partner lacks a lineage. Of the partial-overlap runs on nine real
datasets, 9% succeeded with over 25% of a site's cells in a wrong lineage; on two further imaged tumours, 54% did. A
prototype compared designs and fixed the thresholds, which the implementation keeps. [Method](../docs/method.md#lineages)
describes the result.

Entries such as 95/1/60 are percent of runs that are safe / over 25% wrong / succeeded, of those with a common lineage.
Declarations come from the scoring labels, so the declared figures are upper bounds.

| Prototype | Development cases | Four other datasets | Why not |
|---|---|---|---|
| Version 2 | 82/9/52 | 91/6/45 | |
| Check only | 97/1/27 | 98/2/25 | Kept for undeclared runs |
| Restrict to the detected lineages | 95/0/59 | 94/4/76 | On one image it detected one of five lineages, and accuracy fell from 0.56 to 0.13 |
| Restrict to the declared lineages | 96/0/60 | 99/0/79 | Chosen |
| Restrict by a label column | 98/0/60 | 99/0/75 | It adds little, and needs annotations |

The implementation first reproduced the prototype: mean accuracy 0.780 declared, `mibi_breast` 0.812, and version 2's
figures to three digits without declarations.

## Where the work is done

- **Calls belong to preparation.** Every threshold depends only on the dataset, so preparation stores three bit masks for
  each meta-cell and one for each protein cell. A run only intersects masks. Populations moved to `numerics/` for this.
- **The table's genes are not linkable.** The prototype made them so, which would let a researcher read them. Preparation
  pools them in the same pass as the linkable genes and discards their means.
- **One exchange of four integers** tells each site the partner's lineages. Putting them into the spec would save the
  round trip, but an undeclared dataset would have to publish its detected lineages in the catalog.
- **No new neighbour search.** The prototype's was quadratic. A meta-cell that loses neighbours repeats its others.

## Each part's own gain

One seed. Accuracy is the mean of the nine earlier datasets, declared.

| Without | Accuracy | `mibi_breast` | Declared files | Undeclared files | Filters | Simulated tissue | Site-only subtype unmatched |
|---|---|---|---|---|---|---|---|
| Nothing | 0.779 | 0.812 | 94/1.0/59 | 95/1.5/27 | 97/0/100 | 100/0/60 | 79% |
| Lineages in the early dot products | 0.771 | 0.720 | 94/1.0/59 | The same | 92/0/98 | 100/0/60 | 79% |
| Lineages in the cells' biases | 0.777 | 0.805 | 94/1.0/59 | The same | 97/0/100 | 100/0/60 | 79% |
| The support's lineage deficit | 0.779 | 0.812 | 94/1.0/60 | 93/3.6/29 | 97/0/100 | 100/0/75 | 79% |
| The support's subtype deficit | 0.779 | 0.812 | 94/1.0/59 | 95/1.5/27 | 97/0/100 | 100/0/60 | 0% |
| The verdict on doubtful support | 0.779 | 0.812 | 94/1.0/61 | 94/3.0/31 | 97/0/100 | 95/0/95 | 79% |

The lineage deficit only refuses correct runs once lineages are declared, so those runs omit it. Undeclared runs still
need it. The subtype deficit stays because nothing else detects a missing subtype, although it also unmatches 12% of the
RNA T cells of `mimitou`. The verdict on doubtful support refuses a third of the simulated tissues, one of which is unsafe.

## Faults found while building

| Fault | Change | Effect |
|---|---|---|
| A lineage that the donor floor keeps local still counted as the dataset's | A declared lineage needs a shared population, if the features can test it | The `tumour` run with 1,000,000 cells and donors gives 6.6% of the protein cells a wrong lineage |
| Its local cells then saw that lineage at the partner, which had left it out | Test against the common lineages | Found by reading; not measured alone |
| With too many unknown meta-cells, the prototype ignored even contradictory declarations | The other site still restricts itself, and the run is inconclusive if this one would have to | Not measured alone |
| `CD3e` and `CD8a` were no T-cell markers; most genes had no Ensembl id | Extend the tables | None on the real datasets; a unit test found it |
| The background of an absent lineage's markers counted as foreign, and 46% of a simulation's common cells were unclear | Only markers of declared lineages are foreign | `missing-lineage` 0.30 to 0.45; real data 0.779 to 0.780, overlap unchanged |
| One uniformly bright antibody made other lineages unknown, and the check failed a correct run | Ignore a uniform marker if the others show both its lineage and foreign ones | That run succeeds; real data unchanged |
| That rule also dropped a dim but specific keratin. The `tumour` run rose to 16% wrong, while every smaller case that I reran was unchanged | Keep a marker that is 1.5 times as bright in its lineage | Back to 6.6% |

Most of the remaining 6.6% are local tumour clones with CD56 or CD161, which are called NK cells.

## Two filters

With `T/NK` filters at both sites and donors, 46% of the selected protein cells of `mibi_breast` stayed unmatched. Their
populations resemble B or myeloid cells, whose counterparts the other filter excludes.

I expected minorities in mixed populations, and planned to exempt only those. But the largest unmatched populations were
60% to 85% T cells, so no statistic of a population separates this case from a filter on T and B against one on T. The
filters' values do. If the partner lists all of a site's values, the labels decide: no cell stays unmatched, and 0.7% without
declarations. Two guards keep equal cluster numbers and equal tissue names from forcing wrong matches; their limits are
judgements, not fits. Filters that spell one type differently gain nothing.
