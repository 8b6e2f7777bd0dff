# Compensated events were compensated again

Found by an independent test of the readers. This happened after an arcsinh and with autofluorescence, and `inspect`
showed only the last file's decision.

**Cause.** The test looked for values below zero.

**Fix.** It looks for values below each detector's 5th percentile, transformed values are never compensated, and files
must agree. The thresholds are still checked only on simulated events, and a matrix without a coefficient of 5% is
always applied to linear values.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_autofluorescence_does_not_hide_a_compensation`
