# A large sample size paused a run for good

**Found by** an independent test of the method, with 175,000 meta-cells and `--sample-size 10000000`.

**Cause.** The lead made up to six copies of each row, limited only by the sample size, and exceeded the solver's million rows.

**Fix.** Copies beyond the number of rows are limited by the default sample size, so a size above the dataset's is the same as `all`.

**Test.** `tests/method/test_sample_size.py`.
