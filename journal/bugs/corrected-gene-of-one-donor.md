# A batch correction let one donor's gene pass the contributor floor

**Found by** an independent test of what leaves a site.

**Symptom.** Only the B cells of one of eight donors expressed a gene. After each donor had been given the overall mean of each gene,
the partner's B cells got another value than its other cells.

**Cause.** The correction lowered that donor's zero counts, which became the background. Every zero count of the other donors then
lay above it and counted as a contributor.

**Fix.** Under a donor floor, a release of transformed values first finds each donor's zero level: a minimum that at least three of
its cells share. If the donors' minima differ, and most cells of a donor are at a nonzero level, each level is subtracted before
pooling. That restores the uncorrected gene, so the floors also hold for a gene that is shared in one type and private in another.
Preparation applies the same step to the linkable genes. Datasets of 0.3.0 keep their links.

**Test.** The `corrected` cases of `tests/privacy/test_transformed_genes.py`.

**Cost.** One more pass over a source of logarithms or z-scores. Sparse genes are released without the source's offsets; the noise
step removes the donors' deviations anyway.

A repeated request for a run of 0.3.0 therefore gives other values, down to r = -0.8 for very sparse genes, whose earlier values were
mostly the offsets. The median correlation of 202 genes with their types' uncorrected means rises from 0.66 to 0.74 on a shifted `teaseq`,
and from 0.52 to 0.59 on `mibi_dcis`. Stored releases keep their values.

**Still open,** with an expected failure in the same file: a correction with several batches for a donor, or an offset for each
cell, leaves no single zero level. Treating every frequent value as one would erase the counts of 1 in logarithms without a size
factor. With an offset for each cell, the corrected gene is also a possible uncorrected gene that all donors express weakly and one
strongly, so no rule that reads the source can suppress the first and release the second.
