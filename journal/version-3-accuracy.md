# Accuracy of version 3

## Problem

The speed work may cost 0.003 of mean accuracy, and the [noise and caps](prepare-noise.md) 0.01. Each change was measured
on the draws that it was tuned on. One seed moves a real dataset by up to 0.03, so three cannot resolve either limit.

## The speed work

The reference is eed0ef6 with the four later fixes that are not speed work (06e509c, cb66555, 9fc7778, 5b7db5c). The
candidate is 3febdac with the reference's noise. Each tree prepared its own datasets and ran `execute_run` of
`benchmarks/accuracy` on the same new seeds and biologies, numbered from 700.

Entries are from protein to RNA / from RNA to protein. Standard errors are of paired differences: over biologies at 20,000
cells, and otherwise over seeds. No run failed in either tree.

| Cases | Runs | Reference | Change in accuracy | Standard error | Macro recall | Calibration error |
|---|---|---|---|---|---|---|
| Ten real datasets, declared | 160 | 0.778 / 0.782 | +0.002 / -0.001 | 0.001 / 0.001 | +0.001 / +0.004 | +0.001 / +0.006 |
| The same, undeclared | 160 | 0.767 / 0.776 | 0.000 / +0.001 | 0.001 / 0.001 | +0.002 / +0.004 | +0.002 / +0.004 |
| Four pairs of different cohorts of one biology, 1 to 2.5 million cells | 32 | 0.906 / 0.937 | +0.002 / +0.002 | 0.001 / 0.002 | +0.001 / +0.001 | -0.003 / -0.001 |
| Four `weak` biologies, 1 million cells | 44 | 0.903 / 0.917 | +0.003 / -0.001 | 0.002 / 0.002 | +0.002 / +0.001 | -0.002 / +0.002 |
| 60 `weak` biologies, 20,000 cells | 300 | 0.811 / 0.812 | +0.001 / +0.003 | 0.003 / 0.003 | 0.000 / +0.001 | 0.000 / +0.007 |
| 20 biologies of each paired scenario, 20,000 cells | 200 | 0.881 / 0.881 | 0.000 / +0.001 | 0.002 / 0.002 | +0.001 / +0.003 | +0.001 / +0.008 |

No mean accuracy loses over 0.001. Single datasets move more: from RNA to protein, `cytof_marrow` loses 0.027 and `mibi_dcis`
gains 0.036. The mean AUROC of `match_score` on the declared real datasets rises by 0.011 / 0.016.

Over ten seeds, the correlation of imputed genes is unchanged: 0.284 in `teaseq`, and 0.258 to 0.259 in `teaseq_shifted`. The
accuracy of the transferred label falls by 0.004 and 0.007; the cause was not traced.

Two intermediate readings of `weak` were wrong. Ten biologies with two seeds showed a loss of 0.013, which was noise. A gain of
0.009 came from a cache that held datasets with the later, smaller noise.

## Release 0.2.0 against 0.3.0

The figures of version 2 are from the commit before the noise, with three seeds.

| Mean accuracy | Version 2 | Version 3 |
|---|---|---|
| Nine real datasets, undeclared | 0.773 / 0.768 | 0.767 / 0.769 |
| The same, declared | | 0.780 / 0.767 |
| `held-out` | 0.897 / 0.903 | 0.900 / 0.906 |
| `tuning` | 0.895 / 0.908 | 0.890 / 0.898 |

The caps explain 0.004 of the undeclared loss. Declarations raise accuracy, but lower macro recall from 0.702 to 0.689.

The `tumour` run of 1,000,000 cells gives 6.5% to 6.9% of the protein cells a wrong lineage in the benchmark. Through `site
prepare`, `run submit`, `run transfer-labels` and `site export` on a local cluster, 1.0% got the label of a wrong lineage and
54% stayed unmatched. That run had other site secrets and the built-in links; which of them matters was not traced.

## Targets that `make accuracy` misses

It meets 24 of its 45 checks. Twelve of the misses compare single datasets or scenarios with version 1.

| Target | Measured |
|---|---|
| Mean accuracy of 0.77 undeclared; macro recall of 0.70 declared | 0.767; 0.689 |
| No dataset below its best peer | The spleen is 0.044 below |
| At most 3% of the cells of shared types unmatched | 12% in the two tumours, and 7% in `mimitou` |
| The seed changes accuracy by at most 0.02 | Up to 0.033 |
| Value scales within 0.03, and no failed run | 7 of 11 directions miss; two cases fail |
| No failed run on complete simulated tissue, or with the second generator | 3 of 30; 3 of 45 |

The failures on value scales are new, and come from the lineage check of undeclared runs. With declarations, the spleen as
CLR reaches 0.75 and z-scored `teaseq_shifted` 0.72. The check also fails all 40 undeclared runs on new `imaging` and `tumour`
biologies with donors. For `tumour` that is intended, but version 2 matched `imaging` at 0.78.
