# A wrong `$TOT` or a stray delimiter lost events and keywords

Found by an independent test of the readers. Events beyond `$TOT` were dropped. The stain `CD16/CD56` became `CD16` and
hid the spillover matrix.

**Cause.** The TEXT segment was trusted.

**Fix.** Both are refused. Padding is accepted, and without `$TOT` the DATA segment gives the count.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_undeclared_events_are_refused`
