# A server with a frozen disk logged a traceback for each exchange of withdrawals

- **Found by** the fault check.
- **Symptom.** One traceback a second for each site.
- **Cause.** The handler let the ledger's error escape.
- **Fix.** It replies without a result, and the site repeats the request.
- **Test.** `test_server_whose_disk_is_blocked_raises_no_error_in_the_handler_of_withdrawals` in
  `tests/simulator/cluster/test_catch_up.py`.
