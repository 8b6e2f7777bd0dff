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

**Second attempt.** Three looser sets of thresholds for shuffled cells found 2 to 4 of 30 cases at 80% zeros instead of 1,
and refused 16 to 40 of 1,480 unmodified subsets instead of 4. They were rejected: at that sparsity the cells that lack the
markers by nature hide the batch. But a merged file usually has a column of batches, donors or images, so the
categories that lack a marker are now compared with the others. In ten public panels that finds 16 of 20 cases at 60% zeros and
15 at 80%, and refuses none of 960 subsets of real donors and images. All misses
have real donors, who differ in the other markers too; requiring less similarity refused 15 or 147 of the subsets.
Cost: a table with zeros is parsed once more for each such column. Still open without such a column.

**Test.** `tests/datasets/sources/test_unmeasured.py::test_zero_filled_markers_in_sparse_or_small_sources` and
`test_annotation_reveals_zero_filled_markers`
