# Lists were refused while a restarted site's runs ended

- **Found by** an independent test of the two levels.
- **Symptom.** With one server down, 25 of 235 lists failed.
- **Cause.** A site at level 0 was treated as absent, so its ending runs might have been settled elsewhere.
- **Fix.** That applies only to a site that has not replied.
- **Test.** `test_list_is_answered_while_runs_of_a_restarted_site_end` in `tests/simulator/cluster/test_catch_up.py`.
