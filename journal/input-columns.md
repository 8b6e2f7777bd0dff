# Classifying columns

## Problem

Fifty small inputs, of kinds that users have reported against similar tools, were all misread or refused by the first
release. Most had one cause: a numeric column was a marker unless its name held an excluded word, and each format applied
other lists. A public CODEX header lost 16 of 56 markers because their descriptions say "cells", while gates, cluster numbers
and smoothed copies became markers.

## Options

1. **More excluded words, or a template for each vendor.** Not built. Every failing input needed another entry, and a list
   cannot notice a column that it does not know.
2. **Only names in the marker table.** Not built. It loses every marker outside the table in silence (`LAM`, `ERTR7`,
   `H3K9ac` in the public data), and unlinked markers carry much of the signal.
3. **Always require a panel file.** Safe, but it breaks every existing command.
4. **Use the known markers as the reference for the other columns.** Chosen. The columns that the table recognises show the
   file's naming convention, where its markers lie, and whether their values are fractional. An unknown column is compared
   with them, and without evidence the command stops.

A vocabulary of annotation words remains, but it is consulted only after the marker table and never for a description, and
failing to match it no longer makes a column a marker.

Readers now only list columns and return values, so several files are classified once, from their pooled samples. Classifying
each file alone would drop a marker that is zero in one image.

## What failed

I wrote 20 further headers from memory of vendors' exports and from public column lists, and ran 234 variants of four
public tables. These are not independent tests, because I knew the rules.

- **"Looks like a gene symbol" was too weak.** It accepted `OS`, `PFS`, `XM`, `SOM1` and `NK`. Such a name now counts only
  between the known markers, or directly beside them if it has over three characters or right-skewed values. Requiring values
  like the markers' for all symbols was rejected: channels of one panel differ a hundredfold.
- **Upper-case headers lost their word boundaries.** `MAJORAXISLENGTH` became a marker, and `XMIN` was no coordinate. Words
  are now also recognised when joined.
- **An unknown suffix beat a known one.** `CD3 Cytoplasm OD` had no parsed compartment and so ranked as the whole cell.
  Columns with an unexplained affix now rank last.
- **`nCount_ADT` was taken for an antibody tag,** which turned the real markers into genes.
- **`156Gd_p38` was an empty channel,** because no two letters remained after the isotope.
- **The gene vocabulary** misreads `PCA3` among 62,645 human and `a` among 55,494 mouse symbols of Ensembl 100, in tables.

## Sources of format version 1

Releases of old runs reread the source and compare a hash of its feature names, cell names and values. The stored feature
names do not identify columns alone: `CD3` came from `CD3_intensity_median` where the new rules take `CD3`, and an RNA dataset
stores only its linkable genes. `version_1.py` therefore freezes the old header grammar and marker names, and the stored cell names are reused.

I compared it with the first release on every test file and public file that the release could read. On the protein side,
281 of 285 gave the same features, after a fix for Parquet indices. The others are damaged or byte-swapped FCS files, which
the release decoded wrongly, and an h5ad whose annotation names it split into letters. On the RNA side, 35 of 292 differ: the
same files, 26 FCS files and 4 protein tables read as RNA, and a Parquet file whose numeric index had become a gene.

## FCS data

FlowIO ignores `$PnDATATYPE`, reads a mixed `$BYTEORD` in native order with only a warning, raises on ASCII data and loads
all events. It still parses the header and keywords; numpy decodes the data by row ranges, so no temporary copy is needed.
I first ignored `$PnE` for floating-point data, as the standard says. FlowIO and the first release apply it, so it stays.

## Empty droplets

The reference is the total above which half of all counts lie. The median would be an empty droplet's, and so would the 99th
percentile when fewer than 1% of barcodes are cells. The ratio alone would refuse neutrophils beside tumour cells, hence the
absolute limit of 300 counts. The thresholds were checked only on simulated droplets and on the filtered public data.

## Many files

300 CSV files of 10,000 cells and 46 markers (965 MiB) prepared in 84 s on 4 threads of a busy machine, with a peak RSS of
1.54 GiB. All files share one temporary file, and a reader keeps no rows of its header sample.

A later measurement, with `/usr/bin/time -v fedmatch site prepare` on 300 QuPath-style files of 10,000 simulated cells, 50 markers,
36-character ids and 60 donors (1.4 GiB), gave 2.32 GiB and 76 s on 8 shared cores, and 2.13 GiB with `--threads 32`.

## The first blind check

A writer who had not seen the rules, the tests or the docs made 40 files, with the expected
features, values, coordinates and links (`tests/datasets/sources/vendor_files.py`). The headers of QuPath, HALO, inForm, the
CODEX processor, ark, CellProfiler, AbSeq and FlowJo follow names found in public repositories; the others, among them MACSima,
COMET, CosMx and Visiopharm, are from memory. All values are simulated. `inspect` does not print values, so those were compared
after reading the code, but before changing it. The target was no silent misread and 32 files
without a panel file. **It was missed.**

| Result | Blind | After the fixes, no longer blind |
|---|---|---|
| Right | 17 | 34 |
| Stopped with a panel file | 5 | 2 |
| Refused with a message: bad or transposed data | 2 | 4 |
| Refused with a message: Windows-1252 text | 1 | 0 |
| Misread in silence | 15 | 0 |

No link was wrong. Two of the five panel files also proposed a non-marker as a marker. I relaxed two expectations afterwards:
isotype controls may be unlinked markers, and log-normalised `X` may be read although `raw.X` has the same genes as counts.
Neither changes the blind count, because those files also failed otherwise. Two transposed files are now expected to be refused.

| Files | Misreading | Cause, and the change |
|---|---|---|
| 4 | 379 genes were taken for markers by `inspect`, and antibodies among them for genes | Only the number of columns distinguished the sides. Now the spelling does too: `MS4A1` or `CD20` |
| 4 | `131XeXe131Di`, `208Pb_Conta`, `127I_IdU` and `Violet610-A` became markers | Any isotope counted as a label, and only listed dyes as detectors. Some elements label no antibody, and a single word with a pulse suffix is a detector's if the markers have that suffix too |
| 2 | A secondary antibody and hashtags named by product number became markers | Vocabulary; no general rule was found |
| 1 | `pBtk`, `pAkt` and three more vanished | A stain name counted only beside a recognised detector. The file had isotopes that do not exist, but unlisted dyes do the same |
| 1 | `CD20 Cytoplasmic Cell Exp` gave three features | Of two compartments the least preferred won; now the last does |
| 1 | 400 barcodes became markers of 13 cells | The orientation check knew only exact marker names. It now parses them, and recognises barcodes |
| 1 | Uncompensated values were read | `inspect` mentioned the spillover matrix, but `prepare` did not. It is now applied |
| 1 | The rows of `DataFrame.describe()` were cells | Only the last row was checked |

A further probe, not blind, put about 150 unusual marker names and 150 other names beside six known markers. It showed three
causes. An annotation word beat the file's convention (`Cell: HBV core: Mean`), and `Total ERK` was parsed as a sum; the known
markers' template now decides. FCS files counted as pure matrices, so over 100 of the other names became markers; they now count as
tables. In tables 27 did, mostly for a digit in the name; beside skewed markers such a column must now be skewed too. Two remain
in both (`Iso`, `FMO`), and 86 stop with a panel file. The probe drew these columns uniformly, so a skewed score with a
protein-like name directly beside the markers still became one. In a plain table, a marker after the last known one still became an
annotation if its name had an annotation word (`Surface IgM`). Both are treated under the second check.

My first rule for unlisted detectors, any name with a pulse suffix in a file with scatter, dropped `CENP-A` and a marker with an
unlisted dye. A second probe found that, two wrong links (`CD19 CAR FMC63`, `CD1d-PBS57`), and `Age` and `Tissue` as genes. It also
found that mouse `CD16.2` was taken for a second CD16 (see below), and that `inspect` accepts a table of transcripts as cells,
which remains.

## The second blind check

Another model, which had seen only `inspect --help` and the titles of the fifty reported inputs, wrote 41 files of 400 cells: 16 from
imaging, 8 from cytometry, 8 of sequenced antibodies, 1 IMC AnnData and 8 of RNA. It compared features, values, coordinates,
annotations and links before reading any rule. Names in the inForm, Orion and TotalSeq files follow public repositories; the other
headers are from memory, and all values are simulated. Several files imitate software that the first check covered too.

| Result | Blind | After the fixes, no longer blind |
|---|---|---|
| Right | 30 | 31 |
| Right, except that isotype controls were unlinked markers | 4 | 3 |
| Stopped with a panel file | 2 | 3 |
| Refused with a message: features in rows | 4 | 4 |
| Misread in silence | 1 | 0 |

35 files were read without a panel file, so that target was met. **The target of no silent misread was missed**, by one file, or by
five as the writer first scored them: it expected isotype controls to be dropped, whereas they are documented to stay as unlinked
markers. No link was wrong and no marker lost; 16 markers in 9 files that have a gene were reported as unlinked (`K14`, `Synapto`,
`05_CD45_Argo555L`). Proliferation dyes, dextramers and CosMx's `Channel-CD45` were accepted in either role.

The misread was `res.0.8` as a gene. The rule that a lower-case word among capitalised symbols is no gene now covers several words.
The tests got only this case, because the other files repeat tested kinds.

Faults known from the probes:

- **A skewed score beside the markers.** One pattern served as "named like a protein" both between the markers, where position is
  evidence, and outside, where it is none. Outside, only a numbered symbol or a protein's name now counts, unless it belongs to a series
  (`MP1`, `MP2`) or is ten times dimmer than the dimmest marker. `EMT`, `G2M` and `Th17` stop, and so do `AMACR` and the dextramers of
  one blind file. Stopping for every name outside the range would also refuse `ITLN1` as the last marker, one of the reported inputs.
  A single bright score with a numbered symbol (`GEP18`) therefore still becomes a marker.
- **`Surface IgM` as the last marker** now stops. I first stopped for every name with an unknown word beside the markers; that
  broke 10 tests and a blind file (`nc_ratio`, `Area µm²`, `Dye 2 Positive`). The rest of the name must be a marker or a symbol,
  unless the column has the markers' affix or statistic.
- **`CD16.2`** has its own row. Its human genes are those of CD16, because Seurat's `CD16-2`, a second clone, has the same normalised
  spelling. A number that completes a known name is no longer removed as the panel's shared suffix.

## The third blind check

A third model, which had seen the command's help and the list of reported kinds, wrote 41 files of 600 cells with the expected
features, links, scale and cell count. It then read the rules, fixed the faults, and twice wrote 25 further files, preferring
instruments and tools that no check had covered. Those 50 are new but not blind. HALO, inForm, MACSima, HORIZON, CODEX and AbSeq
names follow public repositories; the others are from memory, and all values are simulated.

| Result at the first run (after all fixes) | 41 blind files | 25 further | 25 more |
|---|---|---|---|
| Right | 30 (34) | 9 (17) | 18 (22) |
| Right, except that isotype controls were unlinked markers | 3 (3) | 0 | 0 |
| Right features, but a link or the coordinates reported missing | 2 (2) | 1 (1) | 0 |
| Stopped with a panel file | 1 (0) | 7 (5) | 4 (3) |
| Refused with a message: genes in rows, loom, `.LMD`, no `X` | 2 (2) | 2 (2) | 0 |
| Misread in silence | 3 (0) | 6 (0) | 3 (0) |

There was no traceback. **The target of no silent misread was missed in each set**, and the rate did not fall, so more kinds remain.
The target of 32 files is met by 35, or missed by 30 if only the first row counts. Four scores were changed after the run: one
failure was the checking script's; z-scored linear values as `intensities` and integer intensities as `counts` are documented and
normalised alike; and the HORIZON file had passed until the selected columns were compared, which was not done for the last 25.

| Misreading | Cause, and the change |
|---|---|
| `Er(170)_170Er-HLA-DR` linked to ESR1, and `Pr(141)...` to PGR | The isotope grammar had no brackets. A probe of 26 spellings found five more with this fault, so `Er` or `Pr` before another name is now always an element |
| Nuclei were read although `Cells (distance 5 px)/...` existed | A parameter in brackets hid the compartment |
| Height and area of `CCR7 PB450` were two markers | Pulses were paired only for listed dyes. They are now paired by name |
| `RNA_snn_res.0.8` made an antibody table RNA | A result counted as a gene with an assay prefix |
| Genes named `CD3E__chr11` were markers | Compound names implied segmentation output. The number of distinct words now decides too |
| `G2M.Score`, `Cytotoxic1` and `HALLMARK_HYPOXIA` were genes | Any name with a digit was a symbol, and values were not consulted. Whole words, and negative values at a table's ends, now count. Of Ensembl's names this loses none more in release 100, and three non-coding RNAs in release 84 |
| A serum level, `CEA`, was a marker | Known names were exempt from the check for values that are constant within a sample |
| `Cy5_N1`, a control image, was a marker | A dye was evidence for a marker even if no known marker had one. It now stops |
| `Nuclei Selected - Cell Roundness` was a marker | A compartment without a statistic counted as the markers' convention |
| `NIR`, `104Pd_BC`, `157Gd_open` and `195Pt-Seg1` were markers | Vocabulary; no general rule was found |

Still misread then: a control channel with an unlisted stain name becomes an unlinked marker, a non-negative score named like a symbol
becomes a gene, and cadmium in upper case (`CD116_ITLN2`) is taken for the CD marker.

## The fourth blind check

A fourth model, which had seen the command's help, one sample output and the list of reported kinds, wrote 40 files of 300 cells with
the expected side, markers, links and cell count. Most names are from excerpts of public repositories and documentation. The headers
are shortened, and common markers, some isotopes and the container layouts were filled in from memory. All values are simulated.

| Result at the first run, at 3b54a0c | Files |
|---|---|
| Right, with every expected link | 20 |
| Right features, but an expected link reported missing | 12 |
| Stopped with a panel file | 5 |
| Refused with a message: genes in rows | 1 |
| Misread in silence | 2 |

There was no traceback, wrong link or lost marker, and no score was changed. **The target of no silent misread was missed.** The target
of 32 files is met exactly, or missed by 12 if only the first row counts. Values, coordinates and the selected compartment were not
compared, and a link passed if one of its genes began with the expected symbol.

- Both misreads are control channels that became unlinked markers: `194Pt_Cis_2`, `198Pt_Cis_3` and `102Pd_BAR` in an FCS file, whose
  stain names are public but whose isotopes the writer chose, and CosMx's `Mean.G`. All share the known markers' naming convention,
  which alone counts as evidence. The next section changes that.
- A table of `Cell_Index` and three mouse AbSeq columns, such as `CD274|Cd274|AMM2038|pAbO`, stops with "no marker or gene columns".
- Among the missing links are `huCD45`, `Ly108`, `IFNb`, `LaminABC_488` and `Synapto`.

## Independent evidence for an unknown column

A rule for each misread did not lower the rate in new files. In the first design, one piece of evidence made a marker: the known
markers' convention, or a position among them. In the second, that only proposes a marker, and the name, the reporter and the
values must each agree, or the command stops.

`experiments/column_evidence.py` has the variants. They ran on the 131 files of the third and fourth checks, on the 28 public
files, and on a probe of 38 marker names and 40 control names in 10 layouts each. I wrote the probe together with the rules and
widened the name rule after seeing the files, so **none of this is blind**. Isotype controls and value scales are scored as before.

| Design | Misread, of 131 | Opened, of 131 | Public files stopped | Controls accepted, of 400 | Markers stopped, of 380 |
|---|---|---|---|---|---|
| Convention or position suffices | 2 | 114 | 0 | 342 | 20 |
| Reporter and values must agree | 1 | 113 | 0 | 342 | 20 |
| **And the name: a symbol, an acronym or a truncated marker (chosen, then [replaced](bugs/plain-marker-names.md))** | 0 | 110 | 0 | 76 | 56 |
| As chosen, but only numbered symbols and proteins' names | 0 | 103 | 2 | 40 | 200 |
| As chosen, and as bright and skewed as the known markers | 0 | 110 | 1 | 76 | 56 |

The probe varies only names. The first and the fourth set now each open 32 of 40 files; the markers `PV`, `Plasma Cell`, `Ab` and
`Lin` newly stop. Controls named like symbols (`DIC`, `TOPRO3`) still pass. Matrices without annotations, declared antibodies and
files with fewer than two known markers are exempt.

**What such a misread costs.** `experiments/junk_columns.py` appends two unlinked columns to real protein data. These are the mean
accuracies of three seeds, for protein / RNA cells:

| Two extra columns | `mimitou`, 46 markers | `mibi_breast`, 39 markers |
|---|---|---|
| None | 0.704 / 0.672 | 0.694 / 0.891 |
| Independent noise | 0.706 / 0.661 | 0.691 / 0.892 |
| Proportional to the cell's total | 0.705 / 0.646 | 0.696 / 0.879 |
| Bimodal, like a barcode | 0.710 / 0.663 | 0.712 / 0.895 |

Only the loss of 0.025 on the RNA side of `mimitou` is clearly outside the spread between seeds, which reaches 0.08 on `mibi_breast`.
So the stricter variants are not worth their stops. Small panels were not measured.

Changed at the same time: `CD116` beside other text is cadmium if most markers' names have an isotope; a mostly fractional column at
either end of gene counts is a score (among normalised genes, a non-negative one remains a gene); an id beside tagged antibodies no
longer makes a table RNA; and joined species prefixes (`huCD45`) are tags.
Truncated names stay unlinked, because `Synapto` may be synaptopodin.

## Spillover

The standard stores uncompensated values with the matrix, but software that compensates may save the matrix too. Always applying
it would compensate such files twice, and refusing every file with a matrix would refuse most flow cytometry. So the data
decide: a second compensation makes a dye's brightest events negative in the detectors that it spills into. The thresholds
were checked only on simulated events, because none of the public files here has a matrix.

## Sources that an earlier release misread

A release must come from the cells and values that were prepared, even if they were misread. An interpretation without
`header_indices` therefore selects the earlier rules wherever names or values depend on them, and skips the new checks.
Refusing all such sources would also have ended the releases of datasets that were read correctly. Labels are not covered by the
source's hash, so a column that was split (`1`, `1.0`) or rounded is refused with that cause.
`tests/datasets/sources/test_earlier_interpretations.py` has the cases.

## Rereading a source

Releases reread the source. With the installed rules, a new name in the marker table could change the features and so break
every release of a stored dataset. Freezing each version's rules, as `version_1.py` must, would add a module for every change.
Storing a complete panel file among the options would break a later preparation from fewer files, and would not cover the
choice of an AnnData matrix. The manifest therefore stores the outcome, an `Interpretation`, and rereading runs no classification.
