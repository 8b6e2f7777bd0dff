# Two catalogs showed a withdrawn donor's exact number of cells

**Found by** a review of release 0.3.0, and shown on a cluster by an independent test of access rules.

**Symptom.** The catalog's count fell by exactly the donor's 346 cells. A published table of samples could turn that into a name.

**Cause.** The catalog had the exact number of shared cells, which no run needs.

**Fix.** The site rounds the count down to two digits when it publishes it, also for existing datasets. The steward's commands still
show the exact one.

**Test.** `test_catalog_has_two_digits_of_the_cell_count` in `tests/site/daemon/test_published_counts.py`.

**Still open.** The number of meta-cells gives the approximate count, and the rows give
[the donor's composition](threshold-limits.md#a-withdrawn-donors-composition).
