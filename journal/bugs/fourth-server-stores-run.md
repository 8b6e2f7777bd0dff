# A server stored runs that it does not hold

- **Found by** an independent check of recorded requests.
- **Symptom.** 6 of 148 runs were in four ledgers, and stayed unfinished in the fourth.
- **Cause.** Until its first status, a server was taken for one of release 0.2.0, which holds every run.
- **Fix.** An unknown version is no longer an old one.
- **Test.** `test_server_that_has_not_sent_its_status_gets_no_run_of_other_servers` in
  `tests/simulator/cluster/test_membership.py`.
