# An ordinary column of clusters is refused

**Found by** an independent test on real tissue.

**Symptom.** 15 k-means clusters of the markers of `mibi_breast` cannot be transferred. Of five clusterings with 10 to 30
clusters, all are refused there (9 donors), and one on `mibi_dcis`.

**Cause.** Some clusters are frequent in different donors. The donor then explains up to 0.97 of a pair, which the
[guard against subtypes](tumour-subtype-labels.md) refuses.

**Attempt.** Clusters should follow from a cell's own features, and diagnoses should not. A cross-validated linear classifier on the
cells' components explained 0.72 to 0.97 of the four refused pairs, but also 0.71 to 0.97 of random diagnoses in the largest cell
type, because the features reflect the donor. Accepting such pairs would release those diagnoses, so the refusal stays.

**Second attempt, undone.** It suppressed only such a pair, with every value that the donor tells from one of the two, and tested the
rest again. That accepted 10 of the 13 real clusterings that such a pair had refused, with 4% to 56% of the meta-cells unlabelled. Under a donor floor, none of 960
random diagnoses in one type left that had been refused. But an independent test joined one diagnosis to several types: the large
types' pairs were suppressed, and a small type's left, because its sampling margin is wider. A pair that shows a diagnosis is therefore evidence
against the whole column. `test_diagnosis_of_a_large_type_also_keeps_that_of_a_small_type_from_leaving` fails with that attempt.

**Fix.** No statistic tells the two apart, so the steward declares it in the policy's `cell_columns`. That skips the tests
of the whole column, and keeps the floors of each label. Five k-means clusterings of `mibi_breast` with 10, 15, 20, 25 and 30 clusters, all
refused without it, then release 10, 13, 18, 22 and 26 labels, for 90% to 65% of the shared meta-cells. `match` declares every
column, because it has no policy to edit and nothing leaves its custodian.

The site caches a column's labels and the comparison of a filter. Both record the declaration, or revoking it would have no
effect until the source changed. The egress function checks it again for a release that was computed under it.

**Test.** `test_declared_column_leaves_under_the_floors_until_the_declaration_is_revoked` in `tests/privacy/test_donor_columns.py`.
