# A small RNA dataset flattened every imputed gene

**Found by** an independent test of storage and releases. From 300 cells, monocytes got a CD14 of 0.35 and T cells 0.18; measured were 1.02 and 0.13.

**Cause.** A release averaged each meta-cell with all 15 neighbours, which was half of that dataset. A type of a few meta-cells in a large dataset
had the same fault.

**Fix.** It averages only mutual neighbours, among at most one for every 40 meta-cells.

**Test.** `test_a_type_of_few_metacells_keeps_its_gene` in `tests/releases/test_genes.py`.

**Cost.** The mean correlation of imputed genes rises from 0.284 to 0.286 on `teaseq`, and falls from 0.259 to 0.256 on `teaseq_shifted`. The
donor noise is large in so few cells: over 300 site secrets, the monocytes get a median of 1.1, but under 0.6 for a twentieth
of them and over 1.7 for another. That noise protects the donors, so it stays.
