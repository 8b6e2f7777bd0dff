# Disclosures that the floors do not prevent

**Found by** reviews of release 0.3.0 and independent tests of access rules and of outgoing arrays. They remain open.
`experiments/threshold_limits.py` and `threshold_variants.py` have the prototypes,
on cohorts of 8 donors and about 3,000 cells. Each bug has an expected failure
in `tests/privacy/test_threshold_limits.py` or `test_disclosure.py`.

## A withdrawn donor's composition

The last round has a row for each shared meta-cell, and a type's rows follow its cells. Counting rows before and after a withdrawal
gives the donor's composition at r = 0.91, and its 129 to 160 cells with errors of 0 to 50. Noise on the reported shares would
therefore hide nothing from a server or a partner.

The prototype withholds a random share of each type's rows:

| Withheld, at most | 10% | 20% | 40% |
|---|---|---|---|
| r from two datasets | 0.78 | 0.57 | 0.29 |
| r from ten preparations of each | 0.90 | 0.84 | 0.66 |

These donors have only 5% of the cells, and the withheld share has to grow with theirs. A draw that is the same for every dataset
cancels in the difference, and independent draws average out. [Withholding](../prepare-differencing.md) was removed in 0.3.0 because
it left 30% of the cells after five withdrawals. Not built.

A second prototype rounds each type's rows down to a power of a fixed step, which cannot be averaged out:

| Step | 1.1 | 1.25 | 2 |
|---|---|---|---|
| Rows withheld | 4% | 10% | 33% |
| Of 6 withdrawals, those that change a count | 6 | 4 | 0 |
| Highest r | 0.95 | 0.81 | 0 |

A step of 2 hides these donors only because no type lies near a power. No rule hides every donor: withdrawals lead one at a time
from a dataset that shares a type to one that lacks it, so some of them remove that type's rows. The rounded count in the catalog
does not change this.

## Noise averaged over renamed donors

Over 24 ids for one donor, its profile is recovered at r = 0.71. The prototype keys the noise by the smallest hash of the donor's
cells. All 8 keys survive a renaming, but only 5 survive dropping half of the cells, and none survives dropping one gene. Those edits
are more common than a renaming, so the id stays the key. Two sites would also have to share their secret.

With 1, 2, 3, 6 and 12 ids, r is 0.42, 0.53, 0.57, 0.62 and 0.65, and the floors permit 0.6. A second design looks a donor's cells up
in the site's earlier datasets, and keys the noise by the id that it has there. Their hashes recognize all renamed cells, but none
once the first gene is dropped. To repeat its noise, the new dataset would also have to store the earlier ids beside its own. That
table would undo the pseudonyms, also after the earlier dataset's removal. Not built.

## Noise estimated from the components

With up to 256 features, the components have the pool means without noise. Regressing the noisy means on them explained 7.5% of the
variance of the clusters' noise, in one cohort with 138 genes. That lead is not counted as a bug.

## Bright cells

With 30 bright cells for each gene, the 30 highest means hold 19% of them, and chance gives 9%. Clipping every count at the gene's
90th percentile leaves 20%: any cell above the mean raises its pool. Meta-cells of 20 cells give 28% against 19%, and those of 40
give 39% against 38%, at a quarter of the resolution. A steward can choose that with `min_metacell_size`; as a default it would leave
no meta-cell to a type of under 40 cells. Nothing was tried for the unpooled components.

## Edited labels

Of 29 edits that break a tie, 22 to 25 change their meta-cell's label, among many other changed labels. No rule that reads only the
current column can avoid this: a sequence of single edits leads from a column of all "high" to one of all "low", and one of them
changes the label. A [history of the columns](../release-attributes.md) avoided it in 0.2.0, but gave wrong matchings after the loss of
a disk. Likewise, a filter whose cells have changed must be refused or select outdated cells, and the refusal shows the edit.

## Rows linked across runs

Two runs send the same links for a meta-cell, so all rows can be linked. Fresh noise of 0.5, 1 and 2 times a link's deviation on 40
independent links leaves 100%, 44% and 4% linked. The matching itself links rows by these values, with far less agreement than two
copies of a row have, so noise that prevents one prevents the other. Not built.

The wildcard of a version 1 policy still covers built-in links. In that version it allowed every gene, and without these genes its
runs would have no links.
