# Misreads that survived the column classification

An independent check of 0.2.0 wrote 13 new inputs, and all 13 were misread or refused. It also found three faults in the
FCS and AnnData readers. Most were not about column names: rows, donor values and cell values were still trusted. Each
change below fixes its own inputs and no others.

| Kind | Decision | Rejected, and why |
|---|---|---|
| `doublet`, `0/1` or cell ids as donors | Refuse, and print the `--exclude` option | A warning leaves the donor floor violated. Dropping the cells loses a real donor named `AMB` in silence |
| ICA1 and PCA3 taken for axes | An axis needs the first two of its series | A list of exempt genes covers one species |
| A marker renamed in a panel draft | Genes that the column's name implies count as unchanged | A second column for built-in genes would not help existing drafts |
| Stains in `obsm` beside 350 genes | Judge `X` and each table by their column names | The limit of 400 features and the list of keys, which both missed it |
| Nuclear rows | Check columns named like `mask_type`, and all text columns if ids repeat | Always checking all of them parses a table once for each |
| CD45 barcodes | Three or more channels of a ubiquitous marker, on barcoding metals | Negative correlation: a cell's CD45 level raises all its channels (not measured) |
| A reference's prefix on genes | Remove the prefix of a third of the genes that reveals most known symbols | A longer list of references |
| An empty FCS value | Parse TEXT here | FlowIO joins the two keywords, and counts channels by the `$PnN` that remain |

## Zero-filled markers

The file need not have a batch column, so the rule uses only the pattern of zeros. I zeroed every third marker of 16
public protein files, in scattered or in consecutive cells. No unmodified file is refused by either version.

| Rule | Scattered | Consecutive |
|---|---|---|
| A batch is the zeros of one marker; the absent markers are non-zero in 95% of the other cells | 10 files fully, 1 partly | 12 |
| A batch is the joint zeros of coinciding markers; 70% suffices for three markers in consecutive cells | 12 | 13 |

The first rule missed `mimitou`, the reported file: each marker's natural zeros diluted the batch. It also refused a single
marker that is zero in the first image, which an existing test rightly forbids, because a tumour marker can be. Still
missed are two files with under 300 cells, `mibi_dcis` (82% zeros), and scattered cells of a CyTOF file (21% zeros).

## Channel values

Binned arcsinh values are integers, so they were counts. Their tail is short (0.03 to 0.32 on these files, against 0.32 to
0.78 for linear values), but that of small counts can be too, so the medians must also be far from zero. Of the 16 files,
none is taken for channel values after linear scaling to integers, and 11 are recognised after an arcsinh and binning.

## Spreadsheet variants

212 variants of a cell table, a links file, a panel and a sample sheet (delimiters, encodings, title rows, number formats)
changed no number in silence. A no-break space inside a donor id gives a second value, which the spelling check refuses.
