# A test of the queue's status raced with its runs

- **Found by** a run of the tests in which the test process sleeps after each submit, as if the nodes were faster.
- **Symptom.** `test_queued_run_names_the_site_that_it_waits_for_and_its_position` timed out.
- **Cause.** The test, not the product. It had to submit 20 runs and read the last one's status before the queue drained.
- **Fix.** A site holds its replies to steps, so no run ends. The runs and the assertion are unchanged.
- **Test.** The same test, which now also passes with 2 s between submits.
