# Profiles of all genes and markers

## Problem

Imputing 5,000 genes took 51 requests and 600 MB, and read the source 102 times. Markers could not be imputed. A new kind of release touched 12 files.

## Kinds

The protocol now carries a kind as a name, which only sites interpret. A kind's module declares its request, its policy keys, its floors and its export, and
everything else reads `releases/kinds.py`. Its policy key is still a typed field in `policy.py`, which a test checks: building the policy from the registry would
raise its import from 0.14 s to 1.3 s, because the kinds import numba.

## The weights

Mean correlation with the measured value, overall / within cell types. The sites have disjoint halves of the cells, 8 random donors and the default floors; two seeds.

| A population's direction, and its weight | Genes, `teaseq` | Genes, `mimitou` | Proteins, `teaseq` | Proteins, `mimitou` |
|---|---|---|---|---|
| Target | 0.275 / 0.060 | 0.325 / 0.095 | 0.575 / 0.220 | 0.800 / 0.400 |
| Genes by name, from pairs and landmarks | 0.271 / 0.057 | 0.325 / 0.088 | 0.569 / 0.213 | 0.788 / 0.373 |
| The receiver's cells of its pairs; their number | 0.270 / 0.058 | 0.326 / 0.095 | 0.570 / 0.219 | 0.790 / 0.388 |
| The receiver's meta-cells of its pairs; the pairs | 0.278 / 0.061 | 0.328 / 0.097 | 0.581 / 0.230 | 0.803 / 0.406 |
| The sender's meta-cells; their number | 0.278 / 0.062 | 0.330 / 0.099 | 0.581 / 0.231 | 0.807 / 0.417 |
| **The sender's meta-cells; the pairs** | 0.278 / 0.061 | 0.329 / 0.099 | 0.581 / 0.230 | 0.806 / 0.415 |

I expected the receiver's cells to win, because they are in the space in which the cosines are taken. Their counts cost most of the difference. A sharpness of 6 gains
up to 0.001 overall for genes and loses 0.004 for the proteins of `mimitou`; 12 loses 0.002 for genes.

The pairs cost 0.001 against the sender's sizes. They are safer: a population that no cell was matched to, such as an absent lineage, has an arbitrary direction
and must get no weight. It need not leave either.

## Exact pool means

Floors at the level of a population would take one pass and no pools. But the result minus the average of the pool means, which links and releases by name give, would be
the suppressed cells' signal, at times of one cell. Profiles therefore average the same pool means, and their cost is that of 60,000 meta-cells for each gene.
