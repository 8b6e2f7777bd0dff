# After a step of a server's clock, a list omitted the newest run

- **Found by** an independent test of clock steps.
- **Symptom.** With the clock set back by an hour, `run list --count 2` lacked the run that had just succeeded.
- **Cause.** Lists were ordered by `submitted_at`, the receiving server's clock.
- **Fix.** They are ordered by a logical time, which the server raises above that of every run that it holds. A server
  that has just started first waits a moment for the sites' runs. Raising `submitted_at` itself was rejected: after one
  step forward, later runs would have taken 0 s, and sites would have compared certificates with a future date.
- **Test.** `test_newest_run_is_listed_first_after_a_step_of_the_clock` in `tests/simulator/cluster/test_catch_up.py`.
- **Cost.** Run records have one more field.
- **Open.** Two runs are still ordered by the clocks if the second one's server does not hold the first, as with more than
  three servers. Such runs may share no node, so an exact order would need every server for each submit. The `xfail` is
  `test_newest_run_is_listed_first_if_other_servers_hold_the_run_before_the_step`.
- **Undone for more than three servers.** An independent test showed that one step forward then misordered all later runs,
  because each server counted on from the runs that it held. Those consortia use the clock alone (`test_clock_spike.py`).
