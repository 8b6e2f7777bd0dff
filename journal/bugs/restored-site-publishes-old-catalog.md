# A restored site published its old catalog for a moment

- **Found by** an independent test of restores.
- **Symptom.** A dataset that a later edit had made private was visible again.
- **Cause.** The catalog left before the server's restrictions arrived.
- **Fix.** A server gets a catalog only once the site has applied that server's restrictions.
- **Test.** `test_site_with_an_outdated_policy_never_lists_a_researcher` in
  `tests/simulator/cluster/test_restrictions.py`.
- **Cost.** A site counts as connected one round trip later.
