# The cell store

## Problem

Release 0.4.0 reread the user's files for every release, filter, report and withdrawal. Those files are mutable, so each reread
had to decide whether a file still held the prepared cells after rows were deleted, renamed, renumbered or moved to another
file. Every rule for one such edit broke another, and a withdrawal without its source had no successor.

## Format

A prototype wrote 200,000 simulated cells with 81 million counts on one busy core; these are medians of three.

| Format | Bytes per count | Write, s | Read, s | |
|---|---|---|---|---|
| Arrow IPC, zstd | 1.16 | 2.3 | 1.1 | Chosen |
| Zarr 3 | 0.90 | 1.6 | 1.3 | Reads a missing chunk as zeros |
| Parquet | 1.13 | 5.7 | 2.7 | |
| npy | 4.01 | 0.5 | 0.3 | |

### The order of reading

The plan was to read one donor after the other, in batches of 2,048 cells, and to restore the input order in exports.

| Option | Result |
|---|---|
| By donor | Not built. The source hash and the arrays in input order change, so no stored dataset would have its digest again, and every export needs a second permutation |
| In input order, from batches of 2,048 cells | Not built. A reader needs one decoded batch for each interleaved donor: 20 GB for 500 donors with 2,500 counts a cell |
| In input order, from segments that are cut at blocks of the input | Chosen. A block is the union of whole segments, and a preparation from the store has the digest of one from the file |

The price is small segments when many donors are interleaved.

| 200,000 cells, 69 million counts, one busy core | Read the h5ad and write both copies, s | Read, s | Bytes per count |
|---|---|---|---|
| 12 donors, one after the other | 2.8, 3.1 | 1.1, 1.0 | 1.20 |
| 12 donors, interleaved | 3.2, 3.4 | 1.4, 1.2 | 1.20 |
| 500 donors, interleaved | 9.9, 11.6 | 3.3, 4.2 | 1.31 |

The second figures are under a profiler. Of the time for 500 donors, 3 s are the flushes of 2,000 files. On three busy cores, the
whole `site prepare` of those cells took 32, 42 and 42 s, alternating with 25, 33 and 38 s for release 0.4.0; the import itself
is 2.5 s of that. A reader's window of nine decoded blocks raised the peak from 1.45 to 1.85 GB, so it now has five.

`fedmatch match` and `fedmatch.match` store only the columns that they were asked for. For 100,000 cells a side, the command took 69 and
45 s against 62 and 44 s, on a machine whose load varied by more than that.

A synthetic site is imported like any other, so that withdrawals and backups have no special case. Generating and preparing 50,000 RNA cells
took 21.6, 22.3 and 21.6 CPU seconds against 19.6, 20.6 and 20.8, and both disks together hold 66 MB instead of 25.

Thirty million generated cells with 16 features and 500 interleaved donors took 112 CPU seconds and 1.45 GB to write, which includes the
source's whole array of names. Reading the values took 36 CPU seconds and 0.46 GB, and two columns raised that to 1.04 GB.

Storing every annotation was the unexpected cost. A CSV file of 300,000 cells with 40 measurement columns took 86 CPU seconds: each
column parsed the whole file again, and was sorted into pandas categories of Python strings. One pass for all columns, and plain Arrow
arrays unless several files need their spellings unified, take 7.

### A container instead of Arrow's file format

Arrow's file format has an index too, but its writer and reader keep a descriptor, or a mapping, for each of hundreds of
partitions; it parses a batch before any checksum could be compared; and it has one schema, so uint16 could not be chosen for
each block. Each segment is therefore an IPC stream of its own, behind an index of checksums.

The plan had those checksums in the manifest. They are in the file, whose name is the digest of the logical content, because a
second import can compress the same cells to other bytes. It then restores a lost file without a write to the catalog.

### What goes into which file

The input rows are with the annotations, not with the values. Deleting one donor's rows from a source shifts all other rows, but
leaves the other donors' large files and their digests unchanged, and an equal digest of values means exactly the same cells. A
separate file with the order would have been a third kind to mirror, erase and back up.

Annotations are stored as each cell's value, without a dictionary: zstd removes the repetition, and no partition can hold another
donor's category.

## Which import belongs to which batch

The first rule took an import for a repetition if it named the same file or the same sample sheet. It would have dropped earlier
patients in two ordinary cases: a sheet that grows with each batch, and a monthly export that overwrites one file. A repetition now
needs one donor's exact cells, or a common file and a common donor, and `--add` never replaces the first batch.

Repeated cell names, which 10x barcodes always give, could be refused, get `-1` only where they collide, or get a prefix throughout
the batch. A refusal makes the usual case fail, and suffixes depend on cells that a withdrawal can delete. The prefix is fixed at the
import.

## Deleting files

| Option | Result |
|---|---|
| A list of files to delete, written with each commit | Misses a withdrawn partition that returns with a restored disk |
| Delete whatever no manifest lists | Destroys the store if the catalog is lost |
| The same, but only under a name that is registered, removed, or marked by an unfinished first import | Chosen |

## After the loss of both disks

Accepting a source only with the manifest's digests made any corrected label stop the replay of every run until the steward
returned, which release 0.4.0 did not need. The site now prepares the lost dataset from the edited source if all digests of values
are equal, because the dataset's digest then proves the order. It does not install the edited annotations: that would take over an edit
silently.

## The disk of 14 sites

The burst's 14 sites took 22 GiB, against 12 with release 0.4.0. The whole difference is this store, which replaces their 30 GB of sources.
These are MiB of one copy for 3 million cells:

| | Dataset | Store, before | Store, now |
|---|---|---|---|
| Protein | 529 | 161 | 137 |
| RNA, 418 counts a cell | 530 | 1,060 | 980 |

| Option | Verdict |
|---|---|
| Differences of the input rows, and a dictionary of each segment's texts | Chosen. Ascending integers, also the offsets of strings, took 3 bytes each after zstd. A row and a label now take under 1.5 bytes, not 7.5 |
| Byte planes for the escaped gaps and values | Chosen: 0.79 instead of 0.85 bytes a count, and zstd takes half the time |
| 5 or 6 bits for the gap, and the rest for the value | 1% less for RNA, but 5 to 13% more for protein, and twice its time |
| Planes of all gaps and values, without codes | 0.86 bytes a count, and twice the time |
| No mirror of a dataset, which the store can reproduce | 5.5 GiB less. Rejected: one damaged block would stop all runs and exports for minutes, and a redacted dataset cannot be reproduced |
| One copy of the values while their source exists | 5 GiB less. Rejected: a steward may delete the source at any time |

That leaves about 21 GiB.

## The byte layout of format 1

| File | Fields |
|---|---|
| `DIGEST.values` | `values`, `names`, and `x` and `y` if the source has coordinates |
| `DIGEST.annotations` | `row differences`, each cell's input row minus the previous one in its segment, and `column NAME` for each annotation |

The digest is an XXH3-128 of the content, and independent of how the file is cut and compressed. A file is a sequence of
**segments**, then their index, then the index's length and XXH3-64 as two little-endian 64-bit integers.

| Part | Content |
|---|---|
| Segment | One field of the partition's cells in one block of input rows. Except for `values`, it is an Arrow IPC stream with zstd. An annotation's text has a dictionary of that segment's values |
| Segment of `values` | A 64-bit length, and a zstd frame of that many bytes: a MessagePack list with the numpy type and the bytes of four arrays, each as the first byte of every element, then the second, and so on. The arrays are each cell's number of nonzero values; a byte for each value, with the number of skipped features in its low 4 bits and the value minus 1 in its high ones; and the numbers and the values for which those bits are 15 |
| Index | MessagePack: `format_version` (1), the file's `name`, and `fields`, with four 64-bit integers for each segment: the cells up to its end, its offset, its length and its XXH3-64 |

A block has 1 to 8 million nonzero values, depending on its number of donors, or 2²⁰ rows of another field, so reading and writing need bounded memory
however the donors are interleaved. A reader also holds 4 bytes for each cell, and verifies each segment before it parses it.

Each version in `catalog/NAME.json` (format 4) has a **manifest**: the features, the value scale, and for each batch its
partitions, its options with the sample sheet, how its columns were interpreted, whether its cell names are positional, and the hashes of its source files. Long values
that versions have in common are stored once, in `shared_values`. Replacing
that file commits an import. Files that no manifest lists are deleted, unless the name has no catalog entry at all, which may
mean that the catalog is lost.

## Edits and failures in 0.5.0

None of these needs an edit of the policy. A name takes no source that has neither a file and a donor, nor one donor's exact
cells, in common with it, and no other options except [lineages](../docs/lineages.md#check-the-declaration), unless its dataset
[has a problem](../docs/governance.md#datasets).

If a source file, a sample sheet or a table of cell metadata exists and its bytes have changed, label transfers, new filtered
runs and withdrawals are refused with exit code 2, because a corrected label or donor id would be ignored. Repeat
`site prepare`, or run `site detach-source`. The site compares inodes, sizes and timestamps, and hashes a file once if those
differ. It never parses it.

| Failure | Result |
|---|---|
| A disk is too full | Exit 3, with the space that each disk needs. It is estimated before the first write. Nothing is lost |
| A kill | The earlier version stays, or the new one is complete. A large preparation [continues](../docs/preparation.md#large-datasets) when it is repeated. Otherwise the next command, or the serving site, deletes the rest |
| One copy is damaged | Reads use the other. A serving site, `check` and `backup` repair it |
| Both copies are lost | A serving site imports the source again, and accepts only the same digests. If only annotations have changed, or a withdrawn donor was deleted from the source, runs and exports resume, but releases wait for a repeated `site prepare` |
| A column is unreadable | The import warns, and stores the others |
