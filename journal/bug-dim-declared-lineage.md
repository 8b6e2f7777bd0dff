# A correct declaration is refused if a lineage is dim

**Found by** an independent test on real tissue, as a cost of the [check of declarations](bug-wrong-declarations.md). The image of
patient 14 of `mibi_breast` has 8% T cells, but the run is inconclusive and advises removing T if it is absent. 0.3.0 matched it.
With `--accept-inconclusive`, 76% of those cells get the right label.

**Cause.** A lineage is confirmed by its ratio against the dataset's best one, or by a ratio of 4 if it is detected. T has 3.6 and is
not detected, and the tumour has 17.3.

**Not fixed.** T has 21% of the best ratio, and the doublets that the check must refuse have 44%, so no relative limit separates them.
A lower absolute limit would need the benchmark of wrong declarations again.

**Test.** `test_a_correctly_declared_image_of_one_donor_passes_the_lineage_check[14]` in `tests/method/test_lineage_checks.py`, an
expected failure.
