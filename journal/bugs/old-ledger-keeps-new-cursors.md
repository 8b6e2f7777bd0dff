# A node never caught up after an old copy of its data directory was copied over the present one

- **Found by** an independent test of restores. Release 0.3.0 has it too.
- **Symptom.** `run status` reported a succeeded run as unknown, and `run list` omitted it, although both sites held it and were
  connected. Restarts did not help.
- **Cause.** The copy had no `ledger.sqlite-wal`, because `fedmatch backup` of a stopped node checkpoints it. The present one
  stayed, and SQLite applied it to the old database. It had only pages of `settings` and `epochs`, so the integrity check passed:
  old records with new cursors. A file-level copy of a running node that straddles a checkpoint can have the same state.
- **Fix.** Each write of a setting also stores the ledger's last sequence number, as the setting `last_sequence`. A ledger whose
  records end before it is corrupt, and is quarantined. Servers and sites share this check.
- **Rejected.** Comparing `epochs.start` misses a WAL file that was reset after the last start. Discarding only the cursors keeps
  the newer epochs, with which the peers would skip the reused sequence numbers, and a site's `mirror_merged_time`.
- **Test.** `test_old_database_under_a_newer_wal_file_skips_no_record` in `tests/storage/test_ledger.py`.
- **Cost.** One more row in each transaction that writes a setting. A start pulls no more than before, unless the check fails.
  The format's version is unchanged; 0.3.0 ignores the row.
- **Limit.** A WAL file that 0.3.0 wrote has no such row. Move `ledger.sqlite*` away if a ledger was mixed with one.
  The same test shows it as an expected failure.
- **Old listings,** found by a second independent test of restores. A WAL file with a run's commits but not its submit has the pages
  of `runs` and `settings`, and none of `listings`, so `run list` omitted the run. A ledger whose `listings` lacks a run that is not
  removed is now corrupt too; every release with that table writes both in one transaction. It costs one query at each start
  and backup. Test: `test_old_database_under_a_wal_file_with_commits_lists_every_run`.
- **Open: a rebuilt ledger,** found by the same test. It restarts its sequence numbers, so its `last_sequence` need not exceed the
  old copy's, and the check passes. A fix needs an id of the ledger in two pages, which changes what is stored, and was not attempted.
  `test_old_database_under_the_wal_file_of_a_rebuilt_ledger_skips_no_record` is the expected failure.
- **Closed in 0.5.0** by [a total of all checksums](../ledger-total.md), which replaces `last_sequence`.
