# Joins and proofs concern the very cells and matrix

## Problem

An independent test of release 0.5.0 found 18 ordinary inputs that were misread or refused. Most had one of two causes. A table was
joined by a number that was only a position, or a scale was "proved" by evidence about another matrix or file.

## Joins

1. If the table has the source's id column, and its image columns where ids restart, these are the key.
2. Otherwise the key is the column that lists the names. Two such columns that disagree are refused, unless one
   holds measurements: it has fractions, or lists fewer cells than a column that is named like a cell id. All columns are searched if the
   usual ones fail or hold row numbers, because R's row numbers also list the ids 1 to n.
3. The table's unnamed row numbers are a key only if they equal the source's names in order.
4. If a file's names are positional, the table's keys with its prefix must be the same set, before any exclusion. A subset
   suffices if both files have the same id column, and the table's ids have a gap.

| Option | Outcome |
|---|---|
| Rule 4 in order, as in `annotate` | Rejected: `sort_values` keeps the index, and that table is right |
| Rule 4 over the whole table | Rejected: a table for all samples would be refused after one file is withdrawn |
| Row numbers as ids of a filtered source with the names 0, 2, 5 | Rejected: right for pandas on both sides, but shifted by one if R wrote either, and nothing tells which. Naming the column declares it |

Two files that were both filtered or sorted differently and then renumbered to the same count cannot be told from a right pair.

## Scales

`uns["log1p"]` describes X or a layer. Ignoring it in any file with layers would refuse the usual `layers["raw"] = X.copy()` before the
logarithm of intensities. A test of the tails would refuse logarithms of rare markers. So each layer must be excluded as the record's
sole subject, by a range or an identity: it has counts or large values, X is a linear function of it, or X is one of its logarithm,
with or without `normalize_total`. Of 89 outputs of scanpy and muon on the public data, that last identity kept two free of a question.
The identity with a layer's logarithm is a proof by itself, whatever else the file has. Elements of `obsm` are possible subjects too,
unless they are signed, proportions, or named like an embedding or a position.

`regress_out` and `combat` keep a linear identity with the layer, given the numeric columns of `obs` or within the groups of one
column. Comparing X's correlations with the layer and with its exponential was rejected, because it proves nothing.
Layers are read only if the values of X leave the scale open, so log-normalised counts cost nothing more.

My first fix read uncentred z-scores as `scaled`. The run was then inconclusive: that scale recovers each gene's level from the
z-score of a zero count, which is 0 without centring. They are read as `log`, as the clipped ones always were.

Proving the scale for each donor separately was rejected, because a donor of jointly scaled data need not have a third of negative
values. Cells and groups can only contradict the common proof.

Square roots, and logarithms that were normalised without a record, are still read as `intensities`. Any positive matrix is some linear measurement.

## Stored sources

A site restores lost partitions from the source, and must get the same bytes. The `rules` of an interpretation are now `0.6`, and the
migration package has the readers of 0.5.0, with their faults. A new import applies the new rules.
