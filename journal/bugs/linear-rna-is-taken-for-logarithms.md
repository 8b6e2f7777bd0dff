# Genes normalised to a small total were read as logarithms

Found by an independent test of the readers. Only the maximum of 20 decided, so genes normalised to a total of 1 were
not transformed.

Equal totals in all cells now make such values ambiguous. They do not prove linearity, because some methods normalise
again after the logarithm. Genes that were filtered after normalisation have unequal totals and are still read as
logarithms. Test: `tests/datasets/sources/test_competing_evidence.py`.

**Second fix.** Within a cell, rescaled counts are multiples of one unit, whichever genes remain. If the two smallest
values show that in over 90% of the cells, the genes are linear; from 50%, the scale must be stated. Small logarithms are
nearly multiples too, so the values must fit better than their exponentials. Of 92 public subsets that were misread at a
total of 100, 76 are now linear, 15 stop, and one with 15 genes is still misread. No reading changed for ten
transformations of the same subsets. Test: `tests/datasets/sources/test_scale.py`.

This rule has been replaced by [declared scales](../input-declared-scales.md).
