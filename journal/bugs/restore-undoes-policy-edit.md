# A restore undid an edit of the policy

- **Found by** an independent test of restores and upgrades.
- **Symptom.** A forbidden column reached the partner for about 4,900 cells.
- **Cause.** The policy had no version, and no other node knew of the edit.
- **Fix.** The serving site numbers each policy, and the servers hold the number and a digest. A site that lacks the
  newest sends and publishes nothing until its steward repeats the edit or confirms.
- **Test.** `test_site_with_an_outdated_policy_sends_and_publishes_nothing` in `tests/server/test_restrictions.py`. The
  ported reproduction waits only 20 s for the site to become ready.
