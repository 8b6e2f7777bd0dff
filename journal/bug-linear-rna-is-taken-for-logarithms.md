# Genes normalised to a small total were read as logarithms

Found by an independent test of the readers. Only the maximum of 20 decided, so genes normalised to a total of 1 were
not transformed.

Equal totals in all cells now make such values ambiguous. They do not prove linearity, because some methods normalise
again after the logarithm. Genes that were filtered after normalisation have unequal totals and are still read as
logarithms. Test: `tests/datasets/sources/test_competing_evidence.py`.
