# Zero-filled markers passed in sparse and small sources

Found by an independent test of the readers. 15 markers that were zero in a third of the cells were accepted with 60%
zeros, and in 250 cells.

**Cause.** The check required 100 cells and a detection rate of 70%.

**Fix.** A file or 25 cells of a small source can be a batch, and four markers with a rate of 20% suffice if 85% of the
others have similar rates. None of 19 real and simulated panels is refused, also with the ten labelled ones sorted by
cell type. A shuffled batch is found by intersecting the zeros of the most depleted markers, and confirmed if four of them
are hardly ever detected alone. An excess of joint zeros instead refused 34 of 480 thresholded subsets of eight public panels;
this rule refuses none. With a quarter of the markers zeroed in a third of the cells, it finds 13 of 16 cases at 40% zeros, 9 at
60% and 1 at 80%; the test of the last is expected to fail.

**Test.** `tests/datasets/sources/test_weak_evidence.py::test_zero_filled_markers_in_sparse_or_small_sources`
