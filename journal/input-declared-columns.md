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
