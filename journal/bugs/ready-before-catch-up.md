# A cluster was reported ready while a site still refused steps

- **Found by** CI: the test of concurrent full-size runs timed out in 2 of 46 runs on busy cores.
- **Symptom.** Runs that were submitted directly after `cluster up` got "it is catching up with its servers", backed off, and
  lost their capacity to later runs.
- **Cause.** `cluster up` waited only for a site's connection and catalog. Its catch-up ends later.
- **Fix.** A site's status carries the reason for which it would still refuse steps, and the command waits until there is none.
  The timeout's message names that reason. `check --wait-for` keeps its documented meaning, because it would
  otherwise block for a site that needs its steward.
- **Test.** `tests/system/test_readiness.py` holds the exchange of withdrawals. The test that failed is unchanged.
