# A wrong `$TOT` lost events

Found by an independent test of the readers. Events beyond `$TOT` were dropped, and a file without it was refused.

**Cause.** The TEXT segment was trusted.

**Fix.** Undeclared events are refused. Padding is accepted, and without `$TOT` the DATA segment gives the count.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_undeclared_events_are_refused`
