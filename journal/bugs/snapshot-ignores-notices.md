# A snapshot exported a run whose record showed its removal

**Found by** an independent test of restores.

**Symptom.** A restored server had the site's notice, but not the key of the removal. The site's snapshot exported the run.

**Cause.** The check read only the keys.

**Fix.** It also reads the site's own notices of removals and withdrawals.

**Test.** `test_snapshot_obeys_its_own_notice_in_the_servers_record` in `tests/site/governance/test_server_replies.py`.
