# The run of two retired sites could not be removed

- **Found by** a review of the documented limits.
- **Symptom.** `run remove` exited with 3 for good.
- **Cause.** Every write needed a site.
- **Fix.** If both sites are retired, all the run's servers confirm its removal, and a status shows it once most of them
  hold it. A site that returns pulls it.
- **Tests.** `test_run_of_two_retired_sites_can_be_removed` in `tests/simulator/cluster/test_catch_up.py`.
- **Cost.** If the command has reached only a minority of the servers, the run's status exits with 3 until it is repeated.
