# A restore undid the deletion of a policy

- **Found by** an independent test of restores.
- **Symptom.** The restored site released labels that its steward had forbidden by deleting `policy.toml`.
- **Cause.** Only a valid file was numbered as an edit.
- **Fix.** A missing or invalid file counts as the policy that forbids everything.
- **Test.** `test_site_with_an_outdated_policy_never_lists_a_researcher` in
  `tests/simulator/cluster/test_restrictions.py`.
- **Cost.** A site that has served with a damaged policy and is then restored waits for its steward.
  Damage cannot be told from a mistyped restriction; `tests/site/daemon/test_damaged_policy.py` has an `xfail`.
