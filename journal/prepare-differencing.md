# Differencing between preparations

[Donor-keyed noise](prepare-noise.md) has replaced this design.

## Problem

Two datasets that differ by one donor reveal that donor: the difference of their gene means is proportional to the donor's
deviation from the cohort. No floor within a dataset prevents that. A withdrawal creates exactly this pair, and so does a
steward who excludes an image, adds a patient, or removes a dataset and prepares it again.

## Measure

Simulated RNA sites of 1,000 cells a donor on average, with a log-normal factor of deviation 0.6 for each donor and gene. The
observer subtracts the means, over all shared meta-cells, of the 98 most detected genes. The table has the correlation with the
withdrawn donor's deviation, as a mean of four cohorts (`experiments/differencing_designs.py`). The floors permit a mean over
three donors, so that is the reference.

| Design | 6 donors | 8 | 20 | Cost |
|---|---|---|---|---|
| Prepare again without the donor | 0.98 | 1.00 | 1.00 | |
| Reference: a mean of the donor and two random others | 0.49 | 0.55 | 0.59 | |
| Drop the meta-cells that held the donor, and freeze the rest | 0.51 | 0.75 | 0.81 | Keeps 12%, 20% and 53% of the meta-cells |
| Keep a secret 30% to 100% of each donor's cells | 0.78 | 0.83 | 0.63 | A third of the cells |
| Add noise of three times a donor's influence to each gene's mean | 0.44 | 0.40 | 0.36 | Every released value is off by 16%, 12% and 5% |
| **Withhold as many cells of two other donors** | 0.47 | 0.54 | 0.51 | 46%, 61% and 86% of the remaining cells stay shared |

Dropping meta-cells was my first choice, because it needs no source and changes no remaining value. But the set of dropped
meta-cells is itself a statement about the donor. Subsampling cannot work: the weights of the others can move by less than the
donor's own. Noise gives the lowest correlation and works for small cohorts, but it falsifies released values, has to be
calibrated again for each population and each kind of release, does nothing for labels and counts, and averages out over
repeated preparations.

Not built: fixed groups of donors that are withdrawn together. That is exact, but a meta-cell could then mix only the donors of one
group, and a cohort of under six would lose everything as well. Spreading the cover evenly over all other donors meets the
letter of the floors, and hides nothing: their mean is already known.

## Decision

The cover acts on the set of shared cells, so it protects every output alike, and one rule serves withdrawals, exclusions and
additions. It is chosen within groups of 32 similar meta-cells, because a cover donor may lack a population. Withheld cells are
still matched at the site. The normalisation is fitted without them, or its factors would be a second difference.

My first version compared datasets in pairs. An independent test prepared two batches of three donors and then the whole cohort of
seven: every pair passed, and the third minus the other two was the seventh donor. The guard now checks the atoms of the Venn diagram of
all the site's datasets.

A second withdrawal leaves 34%, 48% and 74% shared, and was refused in two of the four cohorts of six. A cohort of four or five
has no successor: any three of its donors, subtracted from the whole, describe at most two.

## What remains

- The difference still correlates best with the withdrawn donor in 25% to 75% of the trials, against 33% if the three were
  alike, because a cover donor may have fewer cells in a population.
- Two partitions of nearly the same cells share some meta-cells up to one or two cells: 1% to 4% after removing one cell, or with
  another size or count, and none after a withdrawal. The observer does not know which they are.
- An atom that makes up most of the new dataset is not balanced, only mixed, so that a cohort with one large donor stays usable.
- Added donors are balanced over the whole dataset, not in each population, because the comparison precedes the partition.
- The guard compares the cells that may be shared. Mixing then keeps a dominating donor's surplus local, and that surplus can differ a
  little between two preparations with other options.
