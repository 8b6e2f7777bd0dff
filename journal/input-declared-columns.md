# Columns without evidence need the panel file

## Problem

[The earlier classifier](input-columns.md) accepted an unlisted column as a marker by its position, by values like the known
markers', or by a name like a protein's. Scores (`GEP18`) and derived copies (`NAME_lag`) have all three, and each exception
needed another rule. Among genes, a clinical score named `LDHA` was read as that gene.

## Choice

A marker needs the marker table, the file's metadata or the known markers' header convention. Values and position only
refuse. `markers.py` went from 565 to 438 lines, and `genes.py` from 203 to 132. No real test file needs a panel. Five of the 40
simulated vendor files do, against two before; those have plain headers and markers outside the table.

- **Any gene symbol as a marker** was rejected: `CRP`, `MAX` and `AR` are also a serum level, a statistic and a shape.
- **No exception for variants** refused `ZAP70 (pY319)` and `GM-CSF Ra`, about which nobody has a doubt. A known marker with one
  word for a modification or a relative is now a marker.
- **Derived copies** are found by an identity of names: if three known markers have an unused column `NAME_lag`, so has any other.
- **One value rule still assigned a role,** that of an annotation, until it [became a question too](input-size.md).

## Scores among genes

Four rules that chose a role became one check that asks. A gene's highest level is rare unless it is a single count, whereas a
score has few levels: a column is unknown if a fifth of its nonzero cells share its maximum, or if it is constant in long runs.
It also asks about a gene by which the cells are sorted. None of 20 tables of real genes was refused. A score with many levels,
directly beside the genes and in shuffled rows, looks exactly like a gene, and is read as one.

## Zero-filled markers

The plan was to ask whenever a marker is all zero in one donor and common in another. That refuses `mibi_dcis`: it has 201
such zeros of a donor and a marker, for markers that reach 99.8% in another donor. Comparing with all other cells works better,
but a limit of two markers at 50% still refused it, because some images lack two at 63%. A file, batch or donor is now refused
for one marker at 75% or three at 50%, whether or not it resembles the others.

Shuffled cells without a batch column stay undecidable if most values are zero anyway: a cell type that lacks the same markers
gives the same matrix. The test with 80% zeros remains an expected failure.

## The rules in release 0.5.0

A numeric column is a **marker** if it is a [known one](../docs/input.md#links) or its variant, follows the known markers' header convention
(`ITLN1: Cell: Mean`), has a feature type or an FCS stain, or is a variable of a matrix without annotations. Controls
(`DAPI`), sample barcodes and [imputed genes](../docs/results.md#formats) are dropped. Gates (`CD3+`) and names for shape, position,
study design or results are annotations. Any other column is unknown, as is a marker with the values of a gate or a serum level.

On the RNA side, every numeric column is a **gene**, except control probes and annotations (`nCount_RNA`). Among a table's first
and last 64 genes, a column is unknown if it stands apart or has unlike values, as a clinical score has.
A score with many levels directly beside the genes is read as a gene.

**One column for each marker** is used. The whole cell is preferred to nucleus, cytoplasm and membrane; the mean to median and
sum; raw to transformed values; pulse area to height; and compensated to uncompensated values.

**Cell ids** come from a name such as `Cell ID`, or a first column that is unnamed or has distinct text; otherwise rows count from 0.
Ids that restart in each image get it as a prefix. **Coordinates** are the centroid, global before local, or the
bounding box's centre.

### Names

If `var_names` are Ensembl ids, numbers or detectors, names come from a `var` column such as `marker` or `gene_symbols`, or the
one with the most symbols. Otherwise the ids stay.

Repeated features become `CD4`, `CD4 (2)`, and repeated cells `a`, `a-1`. A link to a repeated gene covers all its columns, also
`CD4-1`.

### Feature types

Each side reads the features of its type. Types come from a column `feature_types` or `modality`, any column with 10x's terms, or
tags such as `ADT-CD3`. Peaks and hashtags (`HTO_1`, `Donor1`) are dropped; drop hashtags with other names, such as `Tonsil`,
yourself. These need `--drop-feature` or `--keep-feature`, or for genes in `match`, `--rna-drop-feature` or `--rna-keep-feature`:

- Antibodies in a numbered series of no protein: `HC_01`, `HC_02`.
- A name without a type that can be a gene or an antibody (`CD22`), as after an outer join.
- Genes with three or more names that only antibodies have (`CD45RA`), because `CD4` can then be either.
- Genes of two species: `GRCh38_CD4`, `mm10___Cd4`.

### No exact identity

A zero-filled panel is a set of cells that is exactly zero in a block of markers, so I tried to refuse on that alone.
`experiments/zero_blocks.py` fills a quarter of the markers with zeros in a random third of the cells, eight times for each of seven real panels.

| Panels | Zeros | Markers that a third of the cells lack together: unmodified; filled | Refused today |
|---|---|---|---|
| Five dense ones | Up to 7% | At most 1; 3 to 6.5 on average | 40 of 40 |
| `teaseq` | 19% | 4; 4 | 8 of 8 |
| `mibi_dcis` | 82% | 8; 6 to 8 | 0 of 8 |

The blocks are found greedily, among the markers that a tenth of the cells have. The identity holds in the unmodified `mibi_dcis` and `teaseq` too,
so a refusal on it refuses right files. So does a required declaration for every file with 60% zeros, and a user who did not know
of the merge would give it. Neither was built. The undetected draws have an accuracy of 0.717 to 0.778, with a mean of 0.749,
against 0.744 unmodified; 11% to 16% of their cells get a wrong lineage, against 15%.
