# Columns that describe donors, edits, and a filter's mask

This replaces the sections "Edits" and "Filters" of [labels](release-labels.md) where they differ.

## Problem

Release 0.2.0 kept every column that it had used, and restored each label that too few edited cells had changed
(`experiments/column_history.py`). A review with documented requests measured:

| Request | Result |
|---|---|
| Transfer several columns that are constant within donors | 78% to 86% of the patients' values recovered; guessing gives 60% |
| Correct one patient's value and transfer again | 101 of 319 labels change |
| Filter on a finding that is nearly all in one patient | Another refusal than for an absent value, and no audit entry |
| Relabel under 1% of the cells, lose both disks, and export a filtered run | Exit code 0, and 339 of 10,136 cells have another pair |
| Edit the column, lose the mirror, recover, lose the data directory | 28% of the cells change status |

The floors bound the cells behind one label. They do not help if a column has only one unknown for each donor, and each
meta-cell gives another equation.

## Refusing attributes

A prototype measured Goodman and Kruskal's tau of the value given the donor on `mibi_breast`: 0.08 to 0.09 for cell
types, up to 0.41 for 34 niche columns, and at least 0.81 for attributes with 5% errors or 20% missing values. Tests of
single values did not separate attributes from clusters. An attribute that is joined to the cell type has a tau of only
0.09 to 0.22, so a second rule looks for two values that split the donors. Both thresholds come from those data and were
not tuned again. An attribute of three samples for each donor (0.31) passes.

`experiments/label_edits.py` draws 200 binary attributes for the 9 donors of that dataset's protein file:

| Cells with a wrong value | 0% | 5% | 10% | 20% |
|---|---|---|---|---|
| Refused | 200 | 197 | 188 | 0 |

The two rules do not replace the earlier one against identifiers. Under a donor floor of 1, a record number joined to
four cell types of six donors has a tau of 0.22, and no two values cover the donors. That rule stays.

A column with a single value has no tau. Refusing it would tell it apart from the same column with three rare cells, so
it is accepted.

One message for every refusal is not enough: the filter `T,finding` would succeed only if the finding exists. A value
that labels no meta-cell can therefore be named only if no donor has too large a share of it. Requiring every value to
be a label is simpler, but refuses ordinary lists of subtypes in which one is rare.

## Edits

The same script edits one cell of a random binary column, 200 times, with 1,565 meta-cells:

| Voters | Changed labels | Of those, at the edit | Cells whose real type is their meta-cell's label |
|---|---|---|---|
| All cells, without a history | 61 | 45 | 0.740 |
| 80%, keyed by the dataset's secret and the column | 75,915 | 52; chance gives 49 | 0.731 |

The key numbers the values by their first occurrence, so a renamed copy draws no new subset. Ties went to the first name
in alphabetical order, which would have let a renamed copy show every tied vote; they now go to the value that reaches
the count first. Each edit still draws an independent subset, so many edited copies can be averaged. Only the steward
can create them.

Labels are now a function of the dataset and the column. The site caches the last ones of each column, because reading
the source needs a second of imports.

## A filter's mask

The summaries covered the selected meta-cells, but not the selected cells, so an edit that changed no vote replayed to
the same versions.

| Option | Verdict |
|---|---|
| Put the mask's digest into the spec | A submit would need the site to read its source first. Not built |
| Store the digest only at the site | It is lost with the mask. Not built |
| Rely on the new subset, which changes with any voter's value | Local and duplicate cells do not vote, and a clear majority survives any subset |
| An HMAC of the spec and the mask under the dataset's secret, in the summary of round 0 | Chosen |

The versions alone miss one path: a site that still has a checkpoint does not repeat round 0. Each checkpoint therefore
holds the digest too. `tests/system/test_filter_recovery.py` has both paths and the lost mirror; all three tests fail on
0.2.0. A site now mirrors the two masks of a filter instead of its whole column.

## Memory after a withdrawal

The structure cache, the model of a run whose server had stalled, and the result of a release job all outlived the
files. A serving site now compares the datasets that it has opened with its tombstones once a second, and drops those
objects. It empties the whole structure cache, whose key is not the digest; other datasets recompute theirs. Freed memory
is not overwritten.
