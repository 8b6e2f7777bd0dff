# A truncated list omitted a run that was newer than its last entry

- **Found by** the cluster `burst` of `make faults`, with seed 211.
- **Symptom.** Two lists of 150 runs had a run with `submitted_at` 0.46 s before that of an omitted one. All clocks were right.
- **Cause.** A server that had just started read its clock, waited for the sites, and then raised the logical time above the
  runs that had arrived meanwhile.
- **Fix.** It reads the clock after the wait.
- **Test.** `test_correct_clock_orders_a_submit_that_has_waited_for_its_sites` in `tests/simulator/cluster/test_clock_spike.py`.
- **Open.** After a step forward, logical times stay ahead until the clock reaches them. Once a fourth server has joined, new runs
  have the clock's time and sort below those. An independent test found this; that file has its `xfail`. Counting on with four
  servers [has failed before](clock-step-hides-newest-run.md).
