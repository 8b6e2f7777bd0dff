# A test of replays waited for an unlikely run id

- **Found by** a CI run on a busy machine.
- **Symptom.** The set-up of `test_absent_site_does_not_block_the_replay_of_other_runs` timed out.
- **Cause.** The test, not the product. It planned runs until one had an id above those of 17 others. Ids are random,
  so n plans do not suffice with a probability of 17 / (17 + n).
- **Fix.** It submits the 17 lowest of 60 plans and the highest of 60 others, and asserts their order. The workload, the
  faults and the assertions are unchanged.
- **Test.** The same test.
