# A site on a volume snapshot exported erased or outdated data

- **Found by** an independent check of clients' requests under faults.
- **Symptom.** After a snapshot was reverted, exports had a withdrawn donor, a removed run or earlier labels, without a
  warning.
- **Cause.** A snapshot keeps the stamps, and an export asked no server.
- **Fix.** Export, `annotate`, a site's report and `site prepare` ask the servers for the site's withdrawals and
  removals, and for the run's record. They refuse what the disk has not applied. A snapshot without any reachable server
  stays undetected: its bytes are those of an intact disk, which must export without servers.
- **Test.** `tests/system/test_snapshot_exports.py`; the case without servers is an expected failure.
- **Cost.** Two requests for each export, and up to 4 s while a server is silent.
