# An upgrade broke the releases of a run of 0.1.0

**Found by** an independent test of upgrades. A donor column with the value `unassigned` made every release fail.

**Cause.** Version 1 stored no donors, and reading them again applied the checks for new preparations.

**Fix.** Rereading skips the check of the values.

**Test.** `test_dataset_of_version_1_releases_although_its_donor_column_has_a_placeholder` in
`tests/site/storage/test_registered_sources.py`.
