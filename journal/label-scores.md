# The score of a transferred label

## Problem

`match_label_score` multiplied `match_score` by the label's share in 16 meta-cells. A wrong pair often takes such a whole
neighbourhood, so the score ranked right labels above wrong ones with an AUROC of only 0.76 for protein cells.

## Options

Means over the real pairs with seed 0, for protein and RNA cells. Each model is fitted at the receiver to the transferred labels,
with the weights `match_score / sqrt(frequency)`, and its probability is multiplied by `match_score`.

| Score | AUROC |
|---|---|
| `match_score` | 0.725, 0.801 |
| Times the neighbourhood's share (0.4.0) | 0.762, 0.833 |
| Linear discriminant on the embedding's directions, best of four settings | 0.767, 0.841 |
| Logistic regression on the site's components, penalty 0.003; 0.03; 0.3 | 0.770, 0.843; 0.781, 0.840; 0.788, 0.824 |
| **The same on the embedding's directions** | 0.771, 0.845; **0.788, 0.853**; 0.795, 0.843 |
| The middle one, also times the neighbourhood's share | 0.792, 0.852 |

The discriminant needs no iterations, but gains almost nothing. The product with the share is not worth two mechanisms.

A stronger penalty raises the protein AUROC only by lowering all rare labels: with seeds 1 and 2, the AUROC within a label stays
at 0.785 to 0.787 (0.4.0: 0.738) for penalties from 0.0005 to 0.005 on unit vectors, while right cells of labels below 2%
fall from 0.77 to 0.54. The choice is 0.002, with 60 iterations; 300 gain 0.001.

The plain product was 0.17 too low on average, with a calibration error of 0.168 against 0.121 before. Its square root has
the same ranks and an error of 0.061 (RNA: 0.086 against 0.119). It overrates rare labels of protein cells: 0.61 at an accuracy of 0.44.

## Result

`make accuracy ARGS=real` gives 0.795 against 0.760 for protein cells, and 0.851 against 0.827 for RNA cells. Settings were chosen on
these pairs. `codex_pancreas`, with 1,516 cells, loses 0.10; `cytof_marrow` and the two tumours gain 0.08 to 0.15.

A cell keeps its pair's label. The model's best label could cross the lineage checks and the partner's filter, and so could
a label for an unmatched cell.

The fit reads at most 8,000 cells, evenly over the labels. Both passes embed the cells in chunks, so a CSV export still holds no
whole embedding. For 3 million cells and 24 labels, a column takes 2.4 CPU seconds on up to four threads, against 0.3.
Stored releases must keep their scores, so the content of a new one has a version, which selects the arithmetic.
