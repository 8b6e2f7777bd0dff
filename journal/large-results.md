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

## Before the page cache was bypassed

At 43c599e4, as core-seconds and GiB. The rows with a target were measured once, on four cores of a busy machine. The other rows have not been measured since.

| Command | 3 million cells | 30 million | Target |
|---|---|---|---|
| `site prepare` on 6 threads, without its import (`benchmarks.prepare protein:3e7 --threads 6`) | 46 / 1.2 | 326 / 1.5 | 250 |
| That import | 9 | 82 | |
| Sending labels, with the serving site | 1.8 to 1.9 / 0.7 | 3.1 / 1.0 | 5 |
| Export with a label, h5ad | 5.6 to 6.3 / 0.5 | 36 / 0.7 | 20 |
| The same as Parquet; as CSV; with 10 genes | | 41 / 0.7; 49 / 0.6; 60 / 0.7 | |
| Export of an atlas with one partner | | 72 / 0.8 | |
| `annotate` of 10,000 cells from a file; from the site | | 21 / 0.4; 14 / 0.7 | |
| Site report | 6.1 to 6.4 / 0.7 | 15.6 / 1.0 | 15 |
| A run; one with a filter | 0.5 to 0.6 / 0.3 | 1.7 / 0.5; 3.1 / 1.0 | |
| `check`; `backup`; `restore` | | 3.6; 13; 26 / 0.3 | |
| Withdrawal, without the successor and the runs | 3.1 to 3.6 / 0.4 | 14.7 / 0.5 | 10 |
| Each stored run in a withdrawal | 0.04 to 0.05 | 0.29 | 0.2 |

An RNA site was prepared with up to 10 million cells, in 1.7 GiB, and the other commands were measured up to 4 million. Sending 10 genes took 0.9 GiB at 1.5 and at 4 million.
A CSV export of 100 million cells, made by repeating a smaller dataset, took 0.9 GiB. With `--match`, on 3.5 million protein and 2.5
million RNA cells, `fedmatch match` took 1.4 GiB. `fedmatch.match` on 4.5 million cells reserved 2.8 GiB with its objects and results, under a limit of 4.

For 3 million cells, each of a site's two disks holds 0.52 GiB of dataset, and 0.13 GiB of imported protein cells or 0.96 GiB of RNA cells.

## The page cache, the names' heap and the collector

The profile that looked flat had three causes that were spread over many functions.

**Filling the page cache** costs 0.4 core-s for each GB if the virtual machine has used that memory before, and 3 if not. A write with `O_DIRECT` costs 0.09, and a
read 0.07 instead of 0.4. A file that is flushed anyway gains nothing from the cache, so `storage/direct.py` now writes a redacted dataset, every mirror copy and an h5ad export.
Files under 4 MiB, and file systems that refuse the flag, use the cache. Both redacted copies are written from one buffer, and their verification reads the disks.
Before, it read the pages that had just been written. That costs wall time: 25 to 30 s instead of 19.

**I built the heap writer** that is rejected above, because no other change could remove the names' cost (`experiments/hdf5_strings.py`). The collections are datasets of a group that no path
reaches, and the references go through `write_direct_chunk`. h5py read, edited and copied the result. **It was rejected again:** users' files must be written by the library, and not by a second implementation of its format.
Alternately on 6 million cells, an export took 7.7, 6.6, 7.3 and 8.3 core-s without it, 6.0, 7.9, 6.1 and 5.6 with it, and 10.0 to 11.7 at 43c599e4.

| Change, for 6 million cells on a busy machine | Core-s before | After |
|---|---|---|
| The heap from Arrow's `binary_join_element_wise`; from a kernel | 2.1 | 0.8; 0.25 |
| A scattering kernel in place of `take`, with reads that fit into the L2 cache | 1.05 | 0.56 |
| Collections after 20,000 allocations and none at the exit, with a serving site's allocator: export; report | 14.0; 10.7 | 8.4; 7.0 |
| Direct writes alone | 8.4 | 9.5 |
| Direct reads for the output's digest too, with the scattering kernel | 9.5 | 7.4 |

Direct writes alone were a loss, because the digest that marks an export then read the file back into the cache. A gathering kernel was no faster than `take`. Three smaller changes were not
timed alone: the norms are applied inside the embedding's kernel, hashes read the buffer of the direct read, and the report tests a bitmap before it looks up a drawn cell's position.
An export of 6 million cells has the same names, columns and matrices as before.

| 30 million cells, core-s | 43c599e4, once on three cores | Now, on one core | Target |
|---|---|---|---|
| Send labels | 3.3 | 4.2, 3.2, 3.9 | 5 |
| Export with a label, h5ad, with the heap writer | 50.7 | 27.0, 26.6, 28.0 | 20, missed |
| Site report | 16.9 | 10.8, 13.9, 11.5 | 15 |
| Withdraw, without its four runs | 16.0 | 13.2, 12.8, 12.9 | 10, missed |
| Each stored run | 0.31 | 0.23, 0.21, 0.33 | 0.2, missed |

The final export, without the heap writer, took 36.6 core-s directly after the preparation. Alternately with 43c599e4 it then took **29.7 and 26.5**, against 37.5 and 38.6.
The load average was 90 for the first column and 30 to 55 for the second, on 32 cores, so the columns overstate the gain. Directly after the first column, an intermediate version took 27.7 for the export and 15.8 for the report.
At a load of 20, the export took 24.3. The first labels after a preparation took 7.8 once; I suspect the first read of the uncached mirror.

**What binds.** The export has 7 to 10 s in HDF5's heap of names, 7 in its temporary file, 5 in the embedding and the label score, whose arithmetic is part of the format, about 4 in writing and hashing 6.6 GB, 3 in
the two scatters, 2.5 in verified reads and 2.5 in the start. Only a dataset with its components in input order would remove the file and the scatters.
The withdrawal has 39% in the kernel, mostly for three cached reads of the source and for the direct transfers, 23% in Python and its imports, and 8% in XXH3. Sharing one index between the
check for a lost dataset and the redaction would save about 1 s. A stored result is still decoded and encoded again.

## 100 million cells

`benchmarks.cells --cells 100000000 --memory-gib 4 --runs 2 --operations --keep-donors` at 43c599e4, once, on four cores at a load of over 100. The export went to a file system in memory.

| Step | Core-s | Wall s | GiB |
|---|---|---|---|
| Generate and prepare both sites | 1,750 | 1,092 | 2.39 |
| A run | 8.7 | 7.9 | 0.87 |
| Send labels | 15.6 | 13.7 | 1.79 |
| Export with a label, 21.9 GB | 177 | 154 | 0.95 |
| The same at 259ccc82, with the heap writer | 123 | 98 | 1.52 |
| Site report | 42 | 32 | 2.02 |

The site took 43 GB with its mirror. The disk had no room for a withdrawal, and the matching was not scored.
