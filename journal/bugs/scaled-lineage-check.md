# Z-scored RNA skipped the lineage check

**Found by** an independent test of the method. A whole tumour against scaled immune cells succeeded without a warning; as counts,
the run failed.

**Cause.** Scaled genes gave no calls, and a dataset without calls passed the check.

**Fix.** Failing every such run would have refused most files that scanpy writes. But the z-score of a zero count determines a gene's
detection rate, and so its unit (`estimate_unscaled_means`). On nine real datasets, 97% to 100% of the cells get the same call as from
their unscaled values, and 85% to 100% after regressing out the total counts.

If the tables still recognise too few cells, the run has the warning of an inconclusive check. It does not fail, because no declaration
could remedy that for a tissue without these lineages, or for the 15 genes of `codex_pancreas`.

**Test.** `test_scaled_genes_are_checked_like_counts` and the next test in `tests/method/test_lineage_checks.py`.

**Cost.** A scaled dataset that release 0.3.0 prepared has no calls, so its runs only warn until it is prepared again.
