# The atlas's consensus, and the warning of swapped labels

## Problem

A cell gets one label from each partner, and they often differ. The figures are from `make accuracy ARGS=atlas`: 45 sites
without a donor floor, with one seed. The options were compared on these same data.

## The vote

Each partner's label counts with a score of the cell in that run. The sums are integers, so the order of the partners
cannot change a byte. The mean partner has an accuracy of 0.719, and the best one 0.766.

| Weight | Accuracy | AUROC of the sum over the number of partners |
|---|---|---|
| `match_score` | 0.775 | 0.766 |
| **`match_label_score`** | 0.777 | 0.794 |

Under the default floor, `mibi_dcis` gains 0.030 instead of the target of 0.05. Its partners share their four donors.

A site computes the vote at each export instead of storing it. A stored consensus would need its own mirror, erasure and
repair, and would go stale after a withdrawal.

## Swapped labels

Naming the partner with the lowest agreement always blames one, even if all are right. The warning therefore tests each pair
of labels in the table `n` of a partner's labels against the consensus of the others. Both `n[a, b]` and `n[b, a]` must be 20 or more.

| Rule | Flagged, of 2,205 swaps | Partners flagged without a swap, of 164 |
|---|---|---|
| Each of the two exceeds twice its row's diagonal | 89.3% | 0 |
| Each exceeds its row's diagonal | 90.9% | 2 |
| **Their sum exceeds that of the diagonals** | 92.4% | 2 |
| Their product exceeds that of the diagonals | 92.6% | 10 |
| The same, with a minimum of 10 | 94.0% | 19 |

The chosen rule says that exchanging the labels would raise the agreement. These figures are with `match_score`; with the chosen
weight it flags 91.7%. That misses the target of 95%, which none of these rules reached.
