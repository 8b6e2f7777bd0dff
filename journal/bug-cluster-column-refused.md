# An ordinary column of clusters is refused

**Found by** an independent test on real tissue. It is open.

**Symptom.** 15 k-means clusters of the markers of `mibi_breast` cannot be transferred. Of five clusterings with 10 to 30
clusters, all are refused there (9 donors), and one on `mibi_dcis`.

**Cause.** Some clusters are frequent in different donors. The donor then explains up to 0.97 of a pair, which the
[guard against subtypes](bug-tumour-subtype-labels.md) refuses.

**Attempt.** Clusters should follow from a cell's own features, and diagnoses should not. A cross-validated linear classifier on the
cells' components explained 0.72 to 0.97 of the four refused pairs, but also 0.71 to 0.97 of random diagnoses in the largest cell
type, because the features reflect the donor. Accepting such pairs would release those diagnoses, so the refusal stays.

**Test.** `test_column_with_two_clusters_that_are_frequent_in_different_donors_is_accepted` in
`tests/releases/test_attributes.py`, an expected failure.
