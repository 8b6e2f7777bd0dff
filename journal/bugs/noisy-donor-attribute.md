# A diagnosis with wrong values passed the guard

**Found by** a review of release 0.3.0, and shown on a cluster by an independent test of access rules.

**Symptom.** A diagnosis in which 20% of the cells had the other value was transferred, and so was an attribute of two
samples for each donor.

**Cause.** The guard refused a tau above 0.5, and wrong values lower tau: 20% give 0.36, and 30% give 0.16.

**Options.**

| Rule | Real cell types | 30% wrong values | Outcome |
|---|---|---|---|
| A lower limit on tau | Up to 0.20 | 0.13 to 0.20 | No separation |
| The donor's tau within meta-cells | Up to 0.65 | 0.15 to 0.24 | No separation: a mixed meta-cell often has one donor's cells of another type |
| The donor's tau against the meta-cell's | At most 0.20 against at least 0.50 | 0.13 to 0.19 against at most 0.04 under a donor floor | Chosen |

**Fix.** A column is also refused if the donor predicts its value better than the meta-cell does, by more than sampling
explains. The same test on pairs of values finds an attribute that is joined to the cell type. Values below the floors take no
part, so that they cause no refusal.

`experiments/noisy_attributes.py` draws 60 attributes for three real files with a donor floor of 3:

| Cells with a wrong value | 10% | 20% | 30% | 40% | 45% |
|---|---|---|---|---|---|
| Refused | 60 | 60 | 60 | 59 | 0 |
| Refused if joined to the cell type | 60 | 60 | 60 | 0 | 0 |

Their 6 real columns pass, and so do all 93 columns of one type against the rest. With a floor of 1 the new rule refuses none of
those either (the earlier rules refuse two), but it finds a joined attribute in only one of the three files.

**Test.** `test_column_that_partly_describes_donors_is_refused` in `tests/releases/test_columns.py`.

**Cost.** A column that varies between donors, and that the measured features do not reflect, is now refused.
