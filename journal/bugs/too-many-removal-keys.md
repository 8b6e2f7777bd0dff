# A site with over 100,000 removals lost its servers

- **Found by** a reading of the code.
- **Symptom.** Its message with all restrictions was invalid. A site with a retention period reached that number if it lost both
  disks and kept its tombstones.
- **Cause.** Each removed run without a notice of expiry had a key, and one message has all keys.
- **Fix.** A site publishes at most 25,000. A further removal is in its run's record alone, from which a restored site repeats it,
  and the command waits for a quorum of those copies.
- **Tests.** `test_removal_beyond_the_limit_of_keys_is_confirmed_by_its_record_and_survives_a_snapshot` in
  `tests/simulator/cluster/test_expiry.py`.
- **Cost.** Beyond the limit, the command sends a request for each run. `--publish` in a stopped site still adds a key.
