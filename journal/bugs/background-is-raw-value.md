# A released background was one cell's value

**Found by** a review of the code behind the promise that no raw value leaves.

**Symptom.** In RNA on a logarithmic or scaled axis, a meta-cell without a valid pool was released with the 5th percentile of a
ubiquitous gene. That is the source value of one unnamed cell.

**Cause.** Such values are not normalized, and a percentile is an order statistic.

**Fix.** Under a donor floor, a percentile that fewer than three cells share is replaced by the mean of 11 adjacent ranks.
Datasets of 0.3.0, and those with a floor of 1, keep theirs.

**Test.** `test_background_of_a_ubiquitous_gene_is_not_the_value_of_a_cell` in `tests/privacy/test_transformed_genes.py`.
