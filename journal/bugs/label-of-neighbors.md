# A meta-cell got the label of another type

**Found by** an independent test of small datasets, in which 66 of 88 B cells got a wrong label. Those files were not kept.

**Symptom.** In 500 cells of `teaseq`, assigned to four unequal donors, all 313 T cells of the RNA site were matched with T cells and
labelled NK. It also happened without noise.

**Cause.** A donor may have half of a meta-cell, and then often has the majority of its voters, which misses the floors. The vote took in
neighbours until some winner met them. For a type with few shared meta-cells, that was the next type. Filters use the same labels.

**Fix.** A widened vote cannot choose a label if another value is over three times as frequent among all of the meta-cell's own cells.
One donor cannot cause that alone, as it could among the voters. If no neighbourhood gives a permitted label, it is suppressed.

| `source_label` of the protein file, donor floor 3 | Meta-cells with a label that under 15% of their cells have | Without a label |
|---|---|---|
| `mibi_breast` | 41 of 1,559 before, 6 after | 7.4% before, 8.9% after |
| `mibi_dcis` | 20 of 4,416, and 3 | 0.1% and 0.4% |

**Test.** `test_metacell_of_a_rare_type_does_not_get_the_label_of_its_neighbors` in `tests/releases/test_columns.py`.

**Cost.** Most of those meta-cells get no label instead of the right one.
