# Commands on 30 million cells

## Problem

A run fitted into 0.5 GiB at 30 million cells, but with release 0.4.0 a label transfer took 8.9 GiB, an export 6.4, a site's report
12.5 and a withdrawal 9.5. Each loaded several arrays with a row for each cell. The new label score added about 1 core-s for each
million cells and column. The targets were 3 GiB, and 5, 20, 15 and 10 core-s, with 0.2 more for each stored run.

## Results

`benchmarks.cells` on one core of an idle AMD EPYC, under a data segment limit of 3 GiB, process start included. Entries are
core-seconds of three runs, and GiB. "Before" is fd72958, alternately with the new code; it cannot generate 30 million cells. The three
large runs shared a disk.

| Protein cells | 3 million, before | 3 million | 30 million | Target |
|---|---|---|---|---|
| Send labels | 2.6, 2.9, 4.2 / 0.94 | 1.8, 1.9, 1.9 / 0.69 | 3.6, 3.8, 4.1 / 1.3 | 5 |
| Export with a label, h5ad | 6.7, 7.1, 8.9 / 1.04 | 5.6, 5.7, 6.3 / 0.47 | 42, 45, 45 / 0.60 | 20, missed |
| Site report | 14, 15, 16 / 1.80 | 6.1, 6.3, 6.4 / 0.67 | 14, 14, 14 / 0.89 | 15 |
| Withdraw, without its runs | 7.7, 8.5, 9.0 / 0.39 | 3.1, 3.6, 3.6 / 0.36 | 14, 16, 19 / 0.56 | 10, missed |
| Each stored run | 0.11, 0.12, 0.13 | 0.04, 0.04, 0.05 | 0.36, 0.48, 0.75 | 0.2, missed |

Exports of a million cells in all three formats, with a label and genes, an atlas's export, the labels of the meta-cells and the
report's page were compared with those of fd72958, and are equal. With `experiments/tiled_export.py`, changed to CSV and to components of
zero to fit the disk, 100 million cells took 0.92 GiB. An h5ad file of that size was not written.

The limit found a fault that peak memory had hidden: a release of 10 genes from 1.5 million cells kept a view of each block's buffers
for all genes, which were reserved but never touched. The limit also counts 1 GiB that Arrow's default allocator reserves, and 40 MB for each thread of each OpenBLAS.
That made `fedmatch.match` fail on 6 million cells under 4 GiB, with a peak of 2.7 GiB. `pyarrow.set_memory_pool` does not prevent the
reservation; only an environment variable does, which the command sets and a library should not. The IPC writer
uses the default pool regardless, and the threads' malloc arenas keep another 1.2 GiB mapped after a preparation. `fedmatch.match` therefore prepares
large inputs in a child process: with 4.5 million cells, the caller's data segment peaks at 2.8 instead of 4.8 GiB.

## Exports

The dataset and the result are in the order of the meta-cells, and an export is in input order. That is a random permutation of 150
bytes a cell.

| Option | Verdict |
|---|---|
| Permute in memory, as before | 128 bytes a cell for the embedding alone |
| Read the components again for each range of output rows | Quadratic: 13 passes over 9 GB at 100 million cells |
| Store the components in input order too | Half more on both disks, for ever |
| Distribute the computed fields to blocks of a temporary file, and sort each block (chosen) | Two passes. The first block is at the file's end, so the file shrinks as the output grows |

Each change by itself, on a loaded machine:

| Change | Before | After |
|---|---|---|
| One embedding for the export and all label scores, and one kernel for tiles of 128 cells | About 1,000 ns a cell and column | 190 |
| Loops in place of slice assignments in that kernel, which numba does not vectorise | 190 | 98 |
| Reusing the buffer of a sorted block, which is just above the allocator's limit of 32 MiB | 161 ns a cell | 50 |
| Imputing 1, 10 and 100 genes with the cells innermost, and no branch on the cosine | 2,430, 2,880 and 4,930 ns a cell | 440, 720 and 2,900 |
| XXH3 in place of SHA-256 at an array's first read | 0.70 s for each GB, and 13.2 s of user time for 10 million cells | 0.05 and 12.1 |

What remains is flat. At 10 million cells, the kernel has 32% of the time, for writing 2.2 GB of output and 1.5 GB of temporary data.
HDF5 takes 350 ns to put each cell name into its heap, which is 10 s at 30 million; its cache size, its file driver and raw
pointers in place of Python objects changed that by at most 10%. Parquet has no such names, but encodes a level for each value of the list column, and
takes as long.

| Tried | Result |
|---|---|
| Cell names of a fixed length | 13.8 instead of 18.4 core-s at 10 million cells. Rejected: the h5ad specification requires a variable length, and it would still miss the target |
| Writing HDF5's heap without the library | Not built. It gains the same, and makes fedmatch a writer of that format |
| The allocator's settings of a serving site; rarer garbage collections | No difference |
| An atlas's shifts for 2,048 cells at a time | 430 instead of 530 ns for each shift; not worth a loop |

`annotate` first finds the caller's names block by block, and then loads only those rows. An atlas keeps each partner's votes in a
temporary file, 5 bytes a cell, because the counts of all labels would take 4 bytes for each cell and label.

## Labels

Only the contributing cells vote, and a new dataset has about 1.2 million of those at any size. The other cells only need their code.
A column is read as codes by segment, without a text for each cell. On a dataset whose 10 million cells all vote, sorting for the
contingency tables was 5.1 of 11 s; counting replaced it. A column of measurements has as many values as cells, so a reader stops at 2 million.

## Report

The tables need only the number of cells and the sum of their scores for each combination of status, population, lineage, reason and both
labels. One pass in stored order gives those, with no permutation. The maps have at most 2 million pixels, so they draw a million cells.
A sample has no neighbours, so the search for overlapping images takes all cells around the sample's most central one.

## Withdrawal

It hashed the dataset six times with SHA-256: both copies before, the source, the output, and both new copies. A manifest now also has
an XXH3 of each array, outside the digest, and a redacted dataset has no other checksum. Datasets of 0.4.0 keep SHA-256. The erased cells
are found once for all runs, the residuals are dropped instead of zeroed, and the tombstone's random hashes are no longer deflated.

The rest is copying: 4.5 GB are written twice and read six times. Two of those reads verify the new copies before the only others are deleted, and one
decides whether a lost dataset has to be restored first. They stay. A reused buffer for verifying (0.16 instead of 0.19 s
for each GB) and a loop in place of `sendfile` (0.44 instead of 0.51) would gain 1 s together, and were left out.

A stored result is decoded and encoded again in blocks, which takes 0.2 s; its two copies and their checksums take the rest. Renumbering the levels
within each segment would take about a fifth of that, but a segment ends where its 257th level appears, so its bounds would still depend on the erased cells.
