# An ordinary column of clusters is refused

**Found by** an independent test on real tissue.

**Symptom.** 15 k-means clusters of the markers of `mibi_breast` cannot be transferred. Of five clusterings with 10 to 30
clusters, all are refused there (9 donors), and one on `mibi_dcis`.

**Cause.** Some clusters are frequent in different donors. The donor then explains up to 0.97 of a pair, which the
[guard against subtypes](bug-tumour-subtype-labels.md) refuses.

**Attempt.** Clusters should follow from a cell's own features, and diagnoses should not. A cross-validated linear classifier on the
cells' components explained 0.72 to 0.97 of the four refused pairs, but also 0.71 to 0.97 of random diagnoses in the largest cell
type, because the features reflect the donor. Accepting such pairs would release those diagnoses, so they cannot leave.

**Fix.** Only such a pair is suppressed, with every value that the donor tells from one of the two, and those beyond the 64 tested ones.
Their cells then count as missing, and the column is tested again. Of the 13 clusterings of the real files that such a pair
had refused, 10 are accepted; 4% to 56% of their meta-cells have no label. In the others, such values have most of the cells.

Random diagnoses of 2 to 5 values, up to 15% of them wrong, were joined to one of the five largest types of four datasets. With donor floors of 2
and 3, none of 960 leaves that was refused before. With a floor of 1, 16 of 480 did: a meta-cell of one donor predicts a value as
well as the donor does, so a further value escaped. There the whole column is still refused; no real clustering had such a pair.

**Test.** `test_column_with_two_clusters_that_are_frequent_in_different_donors_is_accepted` in
`tests/releases/test_attributes.py`. The release of the two clusters themselves is an expected failure.
