# Telling the receiver which imputed genes to use

## Problem

Under the default floor, 436 of the 2,015 genes of `mibi_dcis` arrived as zeros, which read as "not expressed". Others
were partly suppressed: PDCD1's 99th percentile was 0.09 against 1.02 without a floor. Nothing told either from a good gene.

## Withheld genes

A gene that would be constant over the pairs is NaN. The sender decides it, and zeroes the gene's two measures, because a
gene with a valid pool in unpaired meta-cells would otherwise differ from an absent one. With lineage mixing, 191 genes remain so.

## Predictability

The estimate is the square root of explained over total variance. These are Spearman correlations with the imputation's true
correlation, and the estimate's mean excess over it, from a prototype with one seed.

| Explained variance | `teaseq` | `mimitou` | `mibi_dcis` | Excess | |
|---|---|---|---|---|---|
| Ridge regression on the run's scores | 0.95 | 0.94 | 0.84 | 0 to 0.03 | Each run rounds another number, which narrows the variance down |
| Of the released values | 0.93 | 0.94 | 0.84 | 0.07 to 0.09 | The same |
| Of the imputed values | 0.93 | 0.96 | 0.79 | 0.01 to 0.09 | The receiver would need the variance itself |
| Between the populations | 0.93 | 0.95 | 0.85 | 0.07 to 0.10 | **Chosen:** one value for each dataset and gene |

Subtracting the share that 64 groups explain by chance, and rounding down to tenths, removes the excess up to 0.4: the mean
true correlations at 0.1, 0.2 and 0.3 are 0.12, 0.19 and 0.27 in `teaseq`. Above that the estimate is too high by up to 0.3. The
rounding costs 0.01 of the rank correlation. The total variance is that of the capped values in valid pools; the plain one ranks no better
(within 0.011), and would miss the floors.

## Suppression

I first expected predictability to catch suppressed genes too. It misses those whose remainder is clean: KRT5 keeps 5% of
its signal and has 0.7. So one bit compares the released signal with that of all shared cells. If one donor dominates that total, it
misses the floor and the bit is set without a comparison.

| Flag below a retained share of | Flagged, of 1,824 | Of the genes below a quarter of their level | Of those above half |
|---|---|---|---|
| A quarter | 310 | 84% | 5% |
| **A third** | 399 | 94% | 7% |
| A half | 642 | 98% | 18% |

Sending the share itself would give the size of the suppressed signal. Including local cells would flag 45 more genes, but
the bit would then show one patient's clone; CD3E stays `usable` at 37% of its level, mostly for that reason. Two planted
genes of the privacy test were at first not flagged, because they had made their donor's cells local.

The total is not stored, so linked genes lost their shortcut through the dataset's stored means. Storing the bit would
change every dataset's digest, and the datasets of 0.4.0 would still lack it.

`experiments/gene_quality.py` gives the final figures, which are [with the benchmark's](accuracy-benchmark.md#figures-of-release-050).
