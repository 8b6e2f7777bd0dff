# A site with an outdated policy listed every researcher

- **Found by** an independent test of restores.
- **Symptom.** A researcher whom no policy listed read a run's round reports.
- **Cause.** The empty catalog had the default for `researchers`, which is all.
- **Fix.** It lists none.
- **Test.** `test_site_with_an_outdated_policy_never_lists_a_researcher` in
  `tests/simulator/cluster/test_restrictions.py`.
