# One failed write blocked a site after a later policy edit

- **Found by** an independent test of restores.
- **Symptom.** A site that was never restored published nothing.
- **Cause.** `policy-key.toml` was written once for each edit, so the next process took the servers' key for a lost
  edit.
- **Fix.** The write is repeated until it succeeds.
- **Test.** `test_failed_write_of_the_policy_key_does_not_block_a_later_edit` in
  `tests/simulator/cluster/test_restrictions.py`.
