# Rules for imports and corrections

**Problem.** Release 0.5.0 could share excluded cells, drop a batch, erase the wrong person and import a withdrawn one, all
without a fault. Its model test shared the code's assumptions: unique paths, whole swaps, repeated options and no exclusion.
`tests/site/donors/histories.py` knows only each cell's specimen and each specimen's person, and follows the remedies of refusals.

## The rules

1. **Declarations belong to the name, and only accumulate:** exclusions, dropped columns and the rows of a map.
2. **Only the steward replaces or detaches a batch.** `--add` never drops a cell, and a file feeds one attached batch.
3. **A correction changes exactly the cells that it shows.**
4. **Unknown never means that there is nothing to erase.**

## Which cells are the same

| Evidence | Where it counts | Why not elsewhere |
|---|---|---|
| Name and informative values | Everywhere, except for row numbers alone | Two large tables of low counts have a few equal rows at equal positions |
| Values alone | Between two donors that share most cells, or in a batch that has such donors | Unrelated low counts match by chance |
| Name alone | In a batch that the source replaces, if most names are common and no values contradict them | Barcodes repeat between libraries |
| A donor's whole set of row numbers | In the batch of the same attached file, if no values are equal | Equal sizes are common |

A source that was moved and requantified is therefore recognised by its names and ids. With row numbers it is not recognised,
and is refused as another source.

## A swap that also drops cells

| Option | Result |
|---|---|
| Give the whole id to the persons of its joined cells, as 0.5.0 did | Other batches of the id are given away, and dropped cells can have the wrong person |
| Make the whole id a pool of the old and the new persons | One withdrawal erases both persons from the earlier version |
| Refuse | The steward cannot correct a file that has also changed |
| **Split the id** | Joined cells get their person. Only the dropped ones form a pool |

The registry and the catalog cannot be written in one step. The registry comes first, with each row's donor, and is the truth.
`commands/partitions.py` then writes the partitions again. A donor's `cell_count` shows without reading a file whether that is
pending, so every command and every start completes it. The same step partitions a version that was prepared without donors.

## Cost

Two million protein cells of 20 donors, `site prepare` with two threads on a busy machine, once each:

| Import | 0.5.0, core-s | Now, core-s | Peak memory of both, GiB |
|---|---|---|---|
| The first | 18 | 20 | 1.15 |
| Without 1,000 rows | 20 | 24 | 1.15 |
| A swap, without 1,000 further rows | 20 | 40 | 1.19 |

The last one splits two earlier versions. Its comparison allocates up to 86 bytes for each cell, which extrapolates to 2.4 GiB
for 30 million; that size was not run.

## Labels of earlier versions

Copying corrected labels by cell name would leave the dropped cells with labels of the old vocabulary, in the same column. An
earlier version therefore takes over a whole import or nothing, and refuses a column that has changed.

## Generated histories

| Seeds | Histories | Ended by a floor | Failures |
|---|---|---|---|
| 100 to 199 | 100 | Not counted | An earlier version kept outdated labels after its source had moved. Three had too few cells, which the model did not know as a floor |
| 1000 on | 300, of which 40 began in 0.4.0 or 0.5.0 | 25 | The model did not follow a remedy that the refusal named |
| 2000 on | 300, of which 20 did | 29 | Repeating a killed and refused correction left its erasure incomplete |
| 3000 on | 300 | 35 | Three refusals did not say to omit `--add`. The model did not follow two other remedies |

Each failure was fixed, and its seed passes. The model has no servers, no restore of an older backup and no concurrent commands. Independent tests
found what it does not generate: batches with equal cell names, exclusions that are stated later, and shared tables.
