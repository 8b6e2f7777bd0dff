# A gene that a rare lineage lacks was imputed as expressed

**Found by** an independent test of the method. NK cells without B2M, 4% of the cells, passed on 87% of the T cells' level.

**Cause.** A mean without enough contributors gets the background, the 5th percentile. For a ubiquitous gene that is an expressed level.

**Fix.** A lower background would have changed the pools of stored datasets, and two poolings can be subtracted. Instead, a release pools
the cells' deficits below the background as a feature of its own, with the same floors, caps and noise, and subtracts them where the mean was
suppressed. Every valid pool keeps its value, and no dataset has to be prepared again. Links are unchanged.

**Test.** `tests/releases/test_genes.py`, which also shows that an absence in two cells or one donor is not released.

**Cost.** Such a gene takes twice the passes over the source, and needs the source even if it is linkable.
