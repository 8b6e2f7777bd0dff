# The spleen's dendritic cells were left out

**Found by** a comparison with release 0.3.0. Macro recall on the spleen fell from 0.430 to 0.385, and a filter on its myeloid protein
cells gave up to 9% of them a wrong lineage, instead of 0.3%.

**Cause.** I expected a fault in the filters. But the protein dataset has no erythroid population, so the RNA site
[left out its unknown meta-cells](rare-missing-lineage.md). Those are only 11 of 700, but mostly myeloid, and they hold the pDCs.

**Fix.** The genes cover the erythroid lineage, so those meta-cells take part again. Over three seeds, macro recall and the filter's
wrong share equal those of 0.3.0 to three digits.

**Test.** The last two in `tests/method/test_filters.py`.
