# Input readers

## Problem

Preparation reads a matrix several times, by row ranges and from several threads, within 3 GiB. Only dense and CSR
HDF5 files offer that access. CSC, Matrix Market, text tables and FCS do not, and the libraries' own entry points
(`anndata.read_h5ad`, `scipy.io.mmread`, `pandas.read_csv`) load everything.

## Decision

Formats without row access are rewritten once to an unnamed temporary file. A sparse matrix is cut into segments of
8 million entries, each stored as CSR; a read merges the segments' slices. This needs one write pass and no merge
pass. I did not build the alternative of reparsing for each pass: a pass over the CSV below costs 10.3 s, against
0.05 s from the temporary file.

Single runs on a shared AMD EPYC machine (load average about 11), files in the page cache. RNA is 300,000 x 5,000 with
128 million entries; protein is 3 million x 46. Peak RSS includes reading the cell names.

| File | Size | Open | Pass, 1 thread | Pass, 4 threads | Peak RSS |
|---|---|---|---|---|---|
| RNA, CSR | 629 MiB | 0.0 s | 0.65-1.0 s | 0.40-0.74 s | 461 MiB |
| RNA, gzip CSR, through h5py | 259 MiB | 0.0 s | 4.0 s | 4.0 s | 480 MiB |
| RNA, gzip CSR, chunks inflated by the caller | 259 MiB | 0.0 s | 4.6 s | 1.7 s | 414 MiB |
| RNA, CSC | 627 MiB | 4.7 s | 1.8 s | 1.2 s | 542 MiB |
| RNA, Matrix Market | 1.7 GiB | 10.1 s | 3.5 s | 1.5 s | 1,171 MiB |
| Protein, dense h5ad | 430 MiB | 0.0 s | 0.10 s | 0.09 s | 868 MiB |
| Protein, CSV | 1.4 GiB | 10.3 s | 0.05 s | 0.03 s | 802 MiB |
| Protein, Parquet | 656 MiB | 1.5 s | 0.03 s | 0.02 s | 816 MiB |

The disk delivers 2.2 GB/s (`dd iflag=direct`), so the bound for the CSR file is 0.30 s. Preparing the CSV took 24 s
on 4 threads with a peak of 1,263 MiB. RNA at 3 million cells was not measured in CSC or Matrix Market.

- **Kept: inflating gzip chunks outside h5py.** h5py's global lock covers decompression, so threads gain nothing.
  `read_direct_chunk` and `zlib` are 2.3 times faster on 4 threads and 15% slower on one. Cell Ranger's test file and
  the public h5ad files are gzipped.
- **Wrong guess: the lock also limits uncompressed reads.** `os.preadv` at the chunks' offsets read 490 MiB of indices
  in 0.048-0.064 s, and warm h5py in 0.049-0.071 s. Not adopted.

## Finding the markers

A list of vendor templates fails on each variant (R's dotted names, the two QuPath orders, a missing `Cell: Mean`).
Instead, compartment and statistic words are stripped from both ends of a name, and what remains is the marker. When
three or more markers carry a statistic, the columns without one are annotations; that removes HALO's `Positive`
flags and QuPath's shapes without naming them.

Without a whole-cell column, the nucleus is preferred: in the HALO sample it is about 80% of the cell's area, and the
membrane columns are zero. This choice was not tested for accuracy.

Duplicate gene symbols stay separate columns. Summing is wrong for log values, and keeping the first can keep an empty
copy.

## Text variants

I rewrote a links file and five tables (MCMICRO, inForm, QuPath, HALO, plain counts) in 322 ways: separators, decimal marks,
line ends, title rows, damaged cells. Two defects were found and fixed. Upper-case HALO headers lost the dye
names and so silently kept DAPI. inForm's unit suffix was not recognised in another letter case or with full-width
brackets, which refused the file. A file that mixes decimal commas with `6.1E-4` is refused with both values quoted.

Matching `teaseq` from CSV and from h5ad gave different versions, because the gene `IDS` was taken for an id column.
After that fix, the header rules misread only `HLA-Z`, `Y_RNA` and `PCA3` (with `PCA3_1`, `PCA3_2`) among the 84,870
gene names of Ensembl 84 and 100; `--keep-feature` restores them.

`csv.Sniffer` was not used because the header has to be found together with the delimiter. With decimal commas a data
row splits plausibly at commas but its header does not, so the delimiter with the earliest header wins.

## Value scale

"Maximum of at most 20 means log" fails on real exports: HALO's linear intensities in the sample are below that.
Headers that name a statistic therefore declare intensities. "Negative means scaled" fails on randomised CyTOF zeros
and on background subtraction, hence the percentile and centring rules in `docs/input.md`.
