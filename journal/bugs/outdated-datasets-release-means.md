# Datasets with a known fault kept releasing means

**Found by** a review of the known issues.

**Symptom.** Datasets of 0.4.0 released profiles whose best population exceeded the privacy limit in 21 of 128 cohorts. Those of 0.5.0 have [the faulty pools](../released-means.md).

**Cause.** Only the donor floor of 0.3.0 counted as outdated.

**Fix.** A dataset with any earlier donor floor releases no genes or markers, also in a map. `site datasets` and `check` say so, and `site prepare` replaces it. It still runs and releases labels.
Stored releases export the same values and statuses, with a further warning that names the usable genes of 0.5.0.

**Tests.** `test_donor_floor_of_release_0_5_releases_no_means`, and `tests/archives/test_profiles.py`.

**Cost.** Such datasets have to be prepared again, and their runs repeated, before they release means.
