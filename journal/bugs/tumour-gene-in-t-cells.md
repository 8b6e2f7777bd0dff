# A tumour gene was imputed in T cells as usable

**Found by** an independent test of daily use.

**Symptom.** In `mibi_dcis` under the default policy, T cells got an AGR2 of 1.61 without a warning. The RNA site had measured 0.12.

**Cause.** One donor dominates the gene in the epithelium, so its pool grew across lineages until others diluted that donor. The flag compared only total signals.

**Fix.** Pools stay within a lineage, and each population's released mean is compared with the measured one; see [released means](../released-means.md).

**Tests.** `tests/releases/test_released_means.py`, and `test_pool_joins_only_metacells_of_one_lineage`.

**Cost.** Of 2,015 genes, about 140 stay usable instead of 985. Releases have content version 5.
