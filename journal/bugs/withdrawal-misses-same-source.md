# A withdrawal missed datasets with another gene list

**Found by.** An independent test of site governance.

**Symptom.** The donor stayed in datasets with a dropped gene or sorted genes, if they also had other pseudonyms or
another spelling of the path.

**Cause.** Cell hashes depend on the features' indices. The fallback compared unresolved paths and looked only for the
named id.

**Fix.** With different feature lists, the sources are hashed over the common features. See [the
rule](../withdrawal-coverage.md).

**Test.** `test_copy_with_other_features_names_and_ids_is_covered` in
`tests/site/governance/test_withdrawal_coverage.py`.

**Cost.** Up to two scans of each source for each other feature list.
