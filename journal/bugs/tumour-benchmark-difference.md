# The benchmark and a cluster disagreed on the large tumour

**Found by** a comparison of the two: 6.9% of the protein cells got a wrong lineage in the benchmark, and 1.0% on a cluster.

**Cause.** Their specs differed. A site's secret keys its donor noise, and so its dataset and digest. The benchmark derives the key from the cells.

| Key of the protein site | Wrong lineage, over three RNA keys and two link tables | Tumour cells called NK, B or myeloid |
|---|---|---|
| The benchmark's | 6.4% to 6.9% | 101,065 |
| A cluster's | 0.7% | 2,970 |
| A third | 0.7% | 2,966 |

Neither the RNA key nor the links matter. With the cluster's datasets and spec, the benchmark's code gave the same pair as the cluster for each of the
two million cells, so equal specs do give equal results, and nothing was changed. [Accuracy](../../docs/accuracy.md#simulations) states the benchmark's figure.
