# A small RNA dataset flattened every imputed gene

**Found by** an independent test of storage and releases. From 300 cells, monocytes got a CD14 of 0.35 and T cells 0.18; measured were 1.02 and 0.13.

**Cause.** A release averaged each meta-cell with all 15 neighbours, which was half of that dataset. A type of a few meta-cells in a large dataset
had the same fault.

**Fix.** It averages only mutual neighbours, among at most one for every 40 meta-cells.

The donor noise had the same effect: in so few cells, it is mostly a random gain with a standard deviation of 0.27. `restore_scale` multiplies
a feature by one coarse factor. Of 3,000 site secrets, these leave under half of the contrast of CD14 in the pool means:

| Factor | None | A power of 2 | A power of 1.5 | The same, fitted with squared weights (chosen) |
|---|---|---|---|---|
| Secrets | 193 | 18 | 12 | 7 |

In the worst of them, the noise has pushed means to the background. Clipping or reflecting the offsets would prevent that, but a partner who
also has the dataset from 0.3.0 could then solve for the means without noise. The factor applies only up to 1,000 cells. In larger datasets its
steps lowered the privacy tests' correlations without adding protection, because an observer can undo them.

**Test.** `test_a_type_of_few_metacells_keeps_its_gene` in `tests/releases/test_genes.py`, and the test on 300 cells in
`tests/datasets/preparation/test_noise.py`.

**Cost.** The mean correlation of imputed genes rises from 0.284 to 0.286 on `teaseq`, and falls from 0.259 to 0.256 on `teaseq_shifted`. A
small dataset shows the level of each feature to within about 22%.
