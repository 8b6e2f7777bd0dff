# A site name that was once misspelled blocked every list

- **Found by** an independent test of the two levels.
- **Symptom.** `run list` exited with 3 after the name had been corrected.
- **Cause.** Servers and sites passed configured names to each other, and dropped none.
- **Fix.** They pass on only the names of sites that have connected.
- **Test.** `test_list_needs_no_site_that_was_only_configured_by_mistake` in `tests/simulator/cluster/test_catch_up.py`.
