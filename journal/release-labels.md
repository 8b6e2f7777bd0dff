# Labels that reveal no cell

## Problem

Version 1 sent each pair's majority label with its share of a pool, in steps of 5%. With documented requests only, a copy
of the donor column released every record number, the shares located 29 of 29 meta-cells with a rare `infected=yes` cell,
and one edited label showed in 79% of trials. Without shares it still showed in 3%, by tipping a vote.

## What leaves

| Option | Verdict |
|---|---|
| Coarser shares | Any step has a cell that crosses it. Not built |
| The meta-cell's own majority, released if a pool of like neighbours meets the floors (version 1 without shares) | The majority itself can be that of two cells, or of one if the others are missing. Dropped |
| Suppress a meta-cell whose majority misses the floors | Loses labels where the vote is merely close. Not built |
| Vote again with one more neighbour until the winner's cells meet the floors; missing values vote too | Chosen |

On 20,000 simulated cells of 8 donors (`experiments/label_edits.py`), the donor floor widens the vote of 0.4% of the
meta-cells (`balanced`) and 0.7% (`tumour`), suppresses none, and lowers the share of cells that have their meta-cell's
label by 0.0003 and 0.0002.

A value's name needs the floors over the whole dataset, but not the limit on one donor's share: a cell type that is 51%
one patient would otherwise vanish even from its balanced meta-cells. A donor floor of 1 would let a copy of the donor
column through, so a column whose values mostly have one donor each needs two donors for a value.

## Edits

| Option | Verdict |
|---|---|
| Freeze a column by name | A correction is silently ignored, and a copy under another name still shows the edit. Not built |
| Refuse a near copy | Blocks ordinary corrections. Not built |
| Revert small groups of edited cells, then vote | A finer column loses its minority subtypes wherever they are locally few. Not built |
| Vote, then restore each earlier label whose differing cells miss the floors | Chosen |

Earlier values are translated into the new value that most of their cells have, so renaming hides nothing, and a finer
column is unaffected: the cells of a new subtype all differ, and they meet the floors because they won the vote. One
random edit changes a label in 0.2% (`balanced`) and 0.4% (`tumour`) of 1,000 trials without the comparison, and in none
with it.

The comparison applies only if the earlier column predicts 90% of the cells, overall or of the meta-cell's earlier label.
Without that condition an unrelated column, such as a niche, would overwrite labels in mixed meta-cells. The second form
keeps protecting one cell type while another is relabelled. With several earlier columns no answer can agree with all;
the most similar one decides.

The first version compared only the columns of one digest. Preparing the same cells again with one more linkable gene
gives another digest, and 26 of 29 edits of tied meta-cells then showed. Columns of other datasets are now mapped by cell
content, and voted on again if the meta-cells differ. Keeping them after their dataset's removal was rejected: they are
annotations of single cells, and a removal promises to erase those.

## A vote at the receiver

`experiments/label_vote.py` compares the pair's label with votes among nearby cells. These are means over the real
datasets with seed 0, for protein cells and then RNA cells. The last column ranks the errors of the pair's label by
`match_score` times that label's share of the vote.

| Label | Accuracy | Macro recall | AUROC |
|---|---|---|---|
| **The pair's** | 0.788, 0.815 | 0.707, 0.724 | 0.714, 0.779 |
| 15 nearest cells in the embedding | 0.790, 0.819 | 0.710, 0.726 | 0.744, 0.812 |
| 50 nearest cells | 0.791, 0.822 | 0.699, 0.712 | 0.754, 0.819 |
| The own meta-cell | 0.787, 0.813 | 0.703, 0.718 | 0.734, 0.800 |
| It and its 15 neighbours | 0.787, 0.808 | 0.649, 0.646 | **0.756, 0.809** |
| The same, weighted by the cosine to the power 16 | 0.791, 0.820 | 0.705, 0.722 | 0.754, 0.813 |
| 256 landmarks, power 16, a quarter from the pair | 0.791, 0.818 | 0.703, 0.723 | 0.763, 0.821 |

With the first method, the best votes gained 0.01. The present one already chooses a pair by its neighbourhood. Only the
15 nearest cells gain on both measures: 0.002 to 0.006 in accuracy over three seeds, and with seed 0 it loses on three datasets
of nine. That does not pay for a neighbour search over millions of cells in every export, so a cell keeps its pair's
label. The neighbourhood does tell which labels are wrong, so its share replaces the sender's in `match_label_score`. The
variant chosen for that needs no embedding and only integer counts. Release 0.5.0 [replaces it](label-scores.md) for new releases.

## Filters

A filter offers the meta-cells whose label it lists, so it reveals nothing beyond a label transfer. Offering those in
which the listed values together have the majority would be slightly more accurate, but the filters `A` and `A,B` would
then differ by single cells. A filter keeps the revision of its first use, because a run must be a function of its spec;
a label transfer follows the source.

## The wildcard

`linkable_features = ["*"]` let any gene leave as a link. Restricting it to released genes would stop every run of an RNA
site that releases none, so the keyword `"built-in"` allows a gene in the link to its own marker, and a policy of version 1
implies it.
