# A site refused a waiting run by a policy that it knew to be outdated

- **Found by** an independent test of restores.
- **Symptom.** The run ended as `refused`, although the newest policy allowed it.
- **Cause.** The policy's refusal took precedence over the wait for the catch-up.
- **Fix.** The wait takes precedence.
- **Test.** `test_outdated_policy_refuses_no_run` in `tests/simulator/cluster/test_restrictions.py`.
