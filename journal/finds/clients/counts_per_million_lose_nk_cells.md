# RNA in counts per million loses its NK lineage

**WRONG. Plain use:** RNA as CPM, log CPM or log2 CPM, with the right declaration `T,NK,B,myeloid`.

**Promise:** docs/input.md supports these scales, and two declared datasets match their common lineages (docs/lineages.md).

**Steps:** match `teaseq` with its RNA scaled to a million in each cell. The run succeeds with "Unmatched: NK (5.9% of the protein
meta-cells), which the rna dataset does not share". The only warning is "declared but not detected: NK", which advises removing the name
if there are no such cells. Nothing names the unit. Two RNA sites under the default floors gave the same.

| RNA | RNA cells with the lineage NK | Protein NK cells labelled NK |
|---|---|---|
| Counts, the control | 360 | 94% |
| log1p per 10,000 | 290 | 94% |
| CPM | 0; most are called T | 0% |
| log1p or log2 of CPM | 0 | 1% |
| CPM, without declarations | 0 | 97% |

In `mibi_dcis`, CPM raises the RNA cells of unknown lineage from 170 to 1,380, and leaves the protein site's accuracy unchanged.

**Cause:** `_compute_gene_levels` (`lineages/evidence.py`) applies `1 - exp(-mean)` and fixed thresholds, which assume that an expressed gene has
about 2. `fit_normalization` (`datasets/preparation/normalization.py`) raises small units but never lowers large ones, and leaves logarithms as
they are. With CPM an expressed gene has 7 or more, so a few stray T transcripts give NK cells a high level of the T program.

**Fix:** divide the means that the lineage calls use by the dataset's typical nonzero value.
