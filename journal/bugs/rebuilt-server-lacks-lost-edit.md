# Rebuilt servers forgot an edit that their site had lost

- **Found by** an independent test of restores.
- **Symptom.** A restored site waited for its steward. After each server had been rebuilt in turn, and a restart, it served
  with its outdated policy.
- **Cause.** The site sent the servers only the keys of its own files.
- **Fix.** It also sends the policy and dataset keys that any server has reported.
- **Test.** `test_site_returns_the_key_of_its_lost_edit_to_a_rebuilt_server` in `tests/simulator/cluster/test_restrictions.py`.
