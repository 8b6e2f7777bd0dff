# Two doctored records were sometimes unchanged

- **Found by** twelve repetitions of `tests/faults/test_promises.py`, of which two failed.
- **Symptom.** `check_runs_equal_their_references` found nothing after a run's version or state had been changed.
- **Cause.** The test, not the product or the check. If a client first saw the run's end in a list, `History.outcomes`
  holds a copy of that status, so the edit never reached the record.
- **Fix.** The editor selects a run whose outcome is an event of the record. The edits and assertions are unchanged.
- **Test.** `test_check_fails_on_a_doctored_record`.
