# A corrupt version in the header kept a node down

- **Found by** a review of the documented limits.
- **Symptom.** The node reported a newer format.
- **Cause.** The header has no checksum.
- **Fix.** A setting holds a second copy. If that and the tables are this release's, the header is corrupt and the
  ledger is replaced. The next version is still always refused.
- **Test.** `test_damage_outside_the_records_is_found_at_the_start` in `tests/storage/test_ledger.py`.
