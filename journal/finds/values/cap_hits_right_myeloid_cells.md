# The cap removes the confidence of right myeloid labels in tumours

**Kind:** WRONG, in the scores only. A regression of the cap on displaced populations.

**Promise.** `match_score` estimates whether a match is right, and is capped where a population's partners are the counterparts of a clearly different population.

**Steps.** Match the unchanged `mibi_breast` and `mibi_dcis` with seven declared lineages, and transfer the labels.

**Result.** The shares of the protein myeloid cells, with one seed:

| Pair | Right and confident, 0.5.0 | Now | Capped, of the matched | Right, of the capped |
|---|---|---|---|---|
| `mibi_breast` | 0.43 | 0.22 | 0.31 | 0.88 |
| `mibi_dcis` | 0.41 | 0.15 | 0.48 | 0.93 |

The capped myeloid cells are more often right than the others, so a threshold of 0.7 on `match_label_score` removes the best of them and biases a tumour's composition.
The cap also applies to 17% of the RNA T and NK cells of `mibi_breast` and 98% of the RNA pDCs of the spleen, and all of those are right. The journal gives only
the mean over all cells, which falls by 0.006 and 0.033.

**Cause.** Of the rules in `method/site/doubts.py`, only `_find_displaced_populations` applies to myeloid cells without a filter. It compares a round trip with
a median over all populations, and takes no account of whether the trip ends in the same lineage.

**Control.** The epithelium, which is exempt, has 0.86 and 0.81.

**Test.** `test_cap_spares_most_myeloid_cells_with_a_myeloid_partner`.
