# A test of `match` injected no fault if its run ended early

- **Found by** a CI run on a fast machine.
- **Symptom.** `test_match_continues_after_a_timeout_of_each_request_and_a_pause` failed with two faults still pending.
- **Cause.** The test, not the product. The run ended during the 0.5 s before the repeated submit, whose reply was then
  terminal, so `match` never polled. A retry interval of 8 s reproduces it.
- **Fix.** The test reports the submitted run as queued, so `match` always polls. The assertions are unchanged.
- **Test.** The same test, which now also passes with the interval of 8 s.
