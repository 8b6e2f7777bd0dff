# A confirmation accepted an outdated policy without saying so

- **Found by** an independent test of restores.
- **Symptom.** After `site confirm-withdrawals --yes`, forbidden labels left. No output or log had mentioned the policy.
- **Cause.** Only researchers were told the reason of the wait.
- **Fix.** The command says that it accepts the policy, the site logs a lost edit, and `check` fails on one.
- **Test.** `test_site_with_an_outdated_policy_sends_and_publishes_nothing` in `tests/server/test_restrictions.py`.
