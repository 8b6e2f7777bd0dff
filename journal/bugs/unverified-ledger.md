# A corrupt cursor could skip records, and a large ledger answered unverified

- **Found by** a review of the documented limits.
- **Symptom.** None was observed.
- **Cause.** Cursors had no checksum, and a ledger above 256 MiB was verified in the background.
- **Fix.** Cursors are settings, which have one. Every ledger is verified before its first answer.
- **Test.** `test_corrupt_cursor_skips_no_record` and `test_large_ledger_is_verified_before_its_first_answer` in
  `tests/storage/test_ledger.py`.
- **Cost.** One full pull after the upgrade. The start takes about a second for each 256 MiB, by the earlier
  measurement.
