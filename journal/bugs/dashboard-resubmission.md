# The dashboard reported a cancelled run as submitted

Found by an independent test of the pages in a browser. After an unconfirmed submission and its cancellation, equal
values gave "Submitted run" with the cancelled run's id.

**Cause.** It repeated the kept plan without looking at the returned status.

**Fix.** If the kept run is cancelled or has a notice, it submits a new plan. For another ended run, the message gives
the state.

**Test.** `test_equal_submission_starts_a_new_run_only_if_the_first_was_discarded`.
