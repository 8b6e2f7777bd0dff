# Ordinary files: metadata first, and a question where there is none

## Problem

Release 0.4.0 misread or refused 23 small files that ordinary tools write, most of them with exit code 0. SeuratDisk's factors
arrived as codes, so two donors with `Doublet` and `Negative` passed a floor of three. Antibodies were imputed as genes.
Seurat's spelling of AbSeq names cost 7 of 31 links and lowered the accuracy on TEA-seq from 0.79 to 0.74. Separately, saving
an h5ad while it was being read left 0 bytes.

## Reading without a lock

A writer truncates before it locks, so the reader's lock only makes it fail after the damage.

| Option | Result |
|---|---|
| `locking=False` | Fails with "file locking flag values don't match" if the caller has the file open, as with a backed AnnData. The first guess was that this alone would do |
| A Python file object | No conflict, and 0.109 s against 0.074 s for 200 MB in chunks. Not used: external links and virtual datasets would be resolved through that one object |
| The `stdio` driver | No conflict, 0.102 s. Not used: slower, and a second driver for one case |
| **`locking=False`, else the caller's own handle** | HDF5 shares the descriptor, so no lock is added |

Size and modification time are compared before each opening and after the last read. Files from before anndata 0.7 went
through `read_h5ad`, which locks, and are now read directly.

## What decides

| Kind | Evidence |
|---|---|
| Factors | `__categories/NAME` exists. SeuratDisk 0.0.0.9019 writes no linking attribute, and -2^31 for `NA` |
| Missing values | One list for all formats |
| Feature types | 10x's vocabulary in any column. Accepting any column named `type` was rejected: a biotype column with `mRNA` would drop every lncRNA |
| Peaks, AbSeq and Rhapsody names | The vendors' naming conventions, with any separator |
| Hashtags | The feature's name or id. A test for mutually exclusive counts was not built, because lineage markers are exclusive too |
| List files | The lookup of 0.4.0 first, so that stored sources resolve as before; then equal sample words |
| Format | The signature. `PAR1` and `RDX` are also a marker and a gene that can start a CSV file, so the following bytes count too |

A new interpretation records `"rules": "0.5"`. Without it, the readers return the codes and texts that 0.4.0 returned.

Searching every text column for types first made opening a file of 60,000 genes with five such columns 20% slower (3.8 s against
3.2 s of CPU). With cached name lookups it is 2% to 11% slower, in three alternating runs.

## Files that are really ambiguous

One of the 23 cases is answered by a refusal: **concatenated CITE-seq samples without feature types**. `CD45RA` is certainly an
antibody, but `CD24` can be either, and dropping only the certain ones would leave the wrong answer in place. Also refused:

- An untyped name such as `CD22` after an outer join of files with both genes and antibodies.
- A reference of two species. Linking the species with more genes would decide by the size of the annotation, not by the cells.
- Antibodies in a numbered series of no protein.
- A Zarr store without a chunk. The old rule accepted a gap if 64 rows on both sides had the fill value, or if at most 50 genes or
  5,000 entries were affected. It refused complete stores, and a complete store can have the same files as a damaged one, so no
  rule can be right. Only constant boolean and single-category arrays stay exempt: every SpatialData table of one region has one.

Not detectable: hashtags with unrelated names and ids, and SeuratDisk's logical columns, which are 0, 1 and 2 without a mark.

## Cell metadata

The key is the column that contains the cell names. A left join with missing values was rejected: R numbers rows from 1 and
pandas from 0, so a partial match can shift every donor by one cell. A cell without a row must be excluded explicitly.

The first version lost the first cell of R's one-column tables, whose header looked like a title. Seven forms from R 4.5.3 now
give the same column. Of 57 generated variants of a table, 29 give the same result, 4 differ where a coordinate was changed, and
24 are refused with the cause: a changed cell name or header, a damaged number or a missing part. Attaching 3 million rows takes 10 s
on a busy machine, two thirds of it for the source's own names, and each column 0.5 s.

## Shapes

Shapely would be a new dependency, and as an optional one it would make the coordinates depend on the installation. Parsing WKB
and GeoArrow takes 40 lines, and 5 s for a million polygons. On three stores from spatialdata 0.7.3 (Zarr 2 and 3, both
encodings, with holes, multipolygons and affine sequences) the centroids equal those of `get_centroids` to float32 precision.

## R

The code of `docs/r.md` ran on TEA-seq with Seurat 5.5.1 and SingleCellExperiment 1.20.0. The labels that came back were right
for 82% and 80% of the labelled cells. `LogNormalize` output needed no option, also for a quarter of the genes and through SeuratDisk.

## Size

These readers grew by about 440 lines, of which 270 are the three new modules. Only the chunk inference could be deleted. The rules
for row numbers in list files must stay, because 0.4.0 did not store their decisions. Deleting the choice of the name column in
`var` would need a new option of about the same length, and would refuse files that are read rightly today.
