# The fault check reported every unconfirmed withdrawal

- **Found by** an intermittent failure of `test_promises_hold_under_faults`, and by `make faults` with seed 23.
- **Symptom.** `check_withdrawals_succeed` reported a violation whenever a withdrawal overlapped the outage of too many servers.
- **Cause.** `site withdraw` now exits with 3 where it used to warn and exit with 0. The check still expected 0.
- **Fix.** The check expects 3 if the missing confirmation is the command's only error, and otherwise 0.
- **Test.** `test_only_an_unconfirmed_withdrawal_exits_with_3` in `tests/faults/test_promises.py`. The record of the failed
  experiment now passes.
