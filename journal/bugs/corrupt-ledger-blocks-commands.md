# A flipped bit in a site's ledger blocked its exports

- **Found by** an independent test of the site's disks.
- **Symptom.** Exports, listings, erasures and backups exited with 3 until a restart, although the mirror had the record.
- **Cause.** A command fell back only from the mirror to the ledger, and the serving site had the page cached.
- **Fix.** A command reads the mirror alone, and leaves a file that makes the serving site verify and rebuild its ledger. It still
  fails if the mirror lacks the record of a result.
- **Tests.** `test_a_command_reads_the_mirror_of_a_corrupt_ledger_and_has_the_owner_rebuild_it` and the next test in
  `tests/site/storage/test_mirrored_records.py`.
- **Cost.** `check` reads the whole ledger.
