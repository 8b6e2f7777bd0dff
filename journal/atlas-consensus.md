# The atlas's consensus, and the warning of swapped labels

## Problem

A cell gets one label from each partner, and they often differ. The figures are from `make accuracy ARGS=atlas`: 45 sites
without a donor floor, with one seed. The options were compared on these same data, before runs that rest on traces of a lineage
were refused; [the manual](../docs/atlas.md#accuracy) has today's figures.

## The vote

Each partner's label counts with a score of the cell in that run. The sums are integers, so the order of the partners
cannot change a byte. The mean partner has an accuracy of 0.719, and the best one 0.766.

| Weight | Accuracy | AUROC of the sum over the number of partners |
|---|---|---|
| `match_score` | 0.775 | 0.766 |
| **`match_label_score`** | 0.777 | 0.794 |

Under the default floor, `mibi_dcis` gains 0.030 instead of the target of 0.05. Its partners share their four donors, and make
the same errors.

| Under the default floor (mean partner 0.832); without it (0.719) | Accuracy |
|---|---|
| **The vote** | 0.862; 0.777 |
| With squared weights; fourth powers | 0.863; 0.779 and 0.863; 0.780 |
| With the votes of the cell's meta-cell and five neighbours added | 0.863; 0.779 |
| An oracle that picks a correct partner whenever there is one | 0.873; 0.865 |
| Also labelling the cells that no partner has matched, by their neighbours | 0.880; 0.782 |

The oracle gains 0.041, so no vote reaches the target on this split. The last row comes close, but gives a label to cells that
every run's lineage check has left out. It was rejected.

### Second attempt, with held-out splits

Five further splits were defined before any was scored: two of tumours under the default floor, two of blood and the spleen.
Each entry is the accuracy under the floor, and without it. The mean partner has 0.833 and 0.719, and held out 0.814 and 0.699.

| Rule | Earlier splits | Held out | Macro recall, held out | AUROC, held out |
|---|---|---|---|---|
| **The vote** | 0.862; 0.775 | 0.880; 0.748 | 0.781; 0.521 | 0.864; 0.780 |
| Each run's label model votes with all its probabilities | 0.867; 0.781 | 0.883; 0.759 | 0.790; 0.518 | 0.876; 0.771 |
| Both votes together | 0.865; 0.780 | 0.882; 0.753 | 0.785; 0.520 | 0.871; 0.778 |
| One model of the site, fitted to the vote's labels | 0.866; 0.780 | 0.889; 0.756 | 0.795; 0.508 | 0.890; 0.767 |
| The second rule, also for matched cells whose labels are all withheld | 0.881 under the floor | 0.886; 0.760 | | |

Weighting each partner's label by its agreement with the consensus gave 0.864 under the floor, and letting partners without that label abstain 0.862.

The guess was that a soft vote would pass the oracle, which can only pick among the partners' labels. It gains 0.003 to 0.011, loses a little
recall and AUROC without a floor, and needs a number for each cell and label in the export's temporary file. Most of the last row's gain comes from 4% of the RNA cells.
Their new labels were 69% right on the split that suggested the rule, but 34% and 40% right on the held-out tumour and spleen.
Labels for unmatched cells were under 40% right on average. A missing label is better than those, so the vote stays.

The miss is a property of that split: its partners are unusually alike. The unchanged vote gains 0.066 under the floor on the held-out ones.
With the later changes of the method and of the floor's noise, those two gains are 0.038 and 0.069.

The held-out splits also gave 6 warnings of a swap among 97 partners, against none in the others. In three, one partner called most of a site's B cells
plasmablasts, or the reverse. That is worth a warning, and a change would have been fitted to these splits, so the rule stays and its check is missed there.

### Third attempt, with test splits

The held-out splits had now been inspected, so six further consortia were defined before any rule was scored on them. Each entry is the accuracy under the floor, and without it.
These runs precede the last change of the floor's noise.

| Rule | Earlier splits | Held out | Test |
|---|---|---|---|
| The mean partner | 0.828; 0.718 | 0.814; 0.698 | 0.812; 0.694 |
| **The vote** | 0.865; 0.776 | 0.883; 0.751 | 0.868; 0.744 |
| A confusion matrix for each partner (Dawid and Skene), one step from the vote | 0.861; 0.765 | 0.883; 0.747 | 0.868; 0.740 |
| The same with ten steps | 0.856; 0.760 | 0.867; 0.740 | 0.860; 0.740 |
| Weights of `-log(1 - score)` | 0.866; 0.778 | 0.883; 0.752 | 0.868; 0.746 |
| Each partner's scores replaced by their ranks | 0.866; 0.779 | 0.879; 0.752 | 0.868; 0.747 |
| Each partner weighted by the log odds of its agreement | 0.865; 0.775 | 0.884; 0.751 | 0.868; 0.744 |
| The oracle | 0.875; 0.861 | 0.895; 0.846 | 0.881; 0.843 |

The confusion matrices assume independent errors, and so reinforce those that the partners share. No rule gains more than 0.003, so the vote stays.

What binds under the floor is the public data. Its RNA has four donors, so all RNA sites have cells of the same donors. The protein sites, whose partners they are, gain 0.01 to 0.03, and the
oracle only 0.02 to 0.05; no partner labels 4% to 6% of their cells. The RNA sites, whose partners have different donors, gain 0.06 to 0.13.

A site computes the vote at each export instead of storing it. A stored consensus would need its own mirror, erasure and
repair, and would go stale after a withdrawal.

## The figures of release 0.5.0

Of the benchmark's 231 runs, 19 were inconclusive and dropped. The target of a gain of 0.05 is missed in two of the six groups.

| Gain over the mean partner; over the best; AUROC of the score | Earlier splits | Held out | Test |
|---|---|---|---|
| Without a floor | 0.058; 0.012; 0.80 | 0.053; 0.012; 0.78 | Just under 0.050; 0.002; 0.79 |
| Under the default policy | 0.035; 0.018; 0.86 | 0.063; 0.023; 0.86 | 0.053; 0.024; 0.86 |

At single sites the consensus can be below the best partner, which is unknown in practice: by 0.02 at the RNA sites of two blood splits. A benchmark's swap exchanges two labels
that a partner gives to at least 5% of the cells each. The report flags 98% of 1,264 swaps, and none of 130 unchanged datasets.

## Swapped labels

Naming the partner with the lowest agreement always blames one, even if all are right. The warning therefore tests each pair
of labels in a table `n` of a partner's labels against the others'.

The first rules counted cells against the others' consensus, and needed 20 cells in both `n[a, b]` and `n[b, a]`.

| Rule | Flagged, of 2,205 swaps | Partners flagged without a swap, of 164 |
|---|---|---|
| Each of the two exceeds twice its row's diagonal | 89.3% | 0 |
| Their sum exceeds that of the diagonals | 91.7% | 2 |
| Their product exceeds that of the diagonals, with a minimum of 10 | 94.0% | 19 |

The guess was that the comparison was too weak. But every comparison stopped at 91.9% with that minimum: one of the two labels
often wins hardly any cell among the others. The next rules therefore sum the others' votes instead of their winners, and divide
`n[a, b]` by the geometric mean of its row's and its column's sum. The **gain** is the two entries less the two diagonals.

| Rule | Flagged | Of the swaps of labels with 1% to 5% | False |
|---|---|---|---|
| The second rule above | 91.7% | 62.8% | 2 |
| Gain above 0, for labels with 4% of the cells | 99.8% | Mostly untested | 1 |
| Gain above 0.5, for labels with 50 cells | 99.0% | 58.4% | 0 |
| The same with 20 cells | 99.0% | 93.8% | 2 |
| **The same, if the others give both labels** | 97.3% | Not measured | 0 |

The limit of 4% only fits the benchmark's own limit of 5%. The last condition keeps another vocabulary from being called a swap.

### Each label must gain

In all six false warnings of the held-out splits, the named partner really gave one of the two labels to the wrong cells. In five, nearly the whole gain came from that one direction.
The variants were compared on the earlier and the held-out splits, and then run once on the test splits, before the last change of the floor's noise.

| Rule | False, of 277 | False in the test, of 138 | Flagged in the test, under the floor; without | The same for labels with 1% to 5% |
|---|---|---|---|---|
| The gain exceeds 0.5 | 6 | 4 | 98.9%; 98.7% | 92%; 88% |
| **And each of the two labels gains** | 4 | 2 | 98.9%; 98.0% | 88%; 84% |
| Each gains half of that limit | 1 | 1 | 98.9%; 93.4% | 83%; 73% |
| The gain exceeds 0.5, and each label is the other's best match | 4 | 2 | 98.9%; 79.8% | 83%; 57% |
| The gain exceeds 0.5, and the optimal assignment of all labels has the exchange | 4 | 3 | 98.0%; 89.1% | 87%; 63% |
| The gain exceeds 0.5, and is positive against most single partners | 6 | 4 | 98.9%; 98.7% | 92%; 86% |

The second rule is the definition of a swap, and adds no number. The third would meet the limit of 5% false warnings in every group, but misses 95% of detected swaps, which matters more.

Three of the 37 partners of the held-out tumours are still flagged. All three are one RNA site, whose runs call most B cells plasmablasts, and give the label B to a few other cells. From the
labels alone, that cannot be told from a swap of a rare label.

## The researcher's report

The plan was a further release of each site's agreement with its partners. That shows a partner's labels to the researcher, so
it would need the consent of both policies. The map already has every site's own labels in axes that depend on no label. The
same rule on nearest populations flags 97.7% of 665 swaps and none of 57 unchanged datasets, and also compares sites that were
never matched. There is therefore no such release.
