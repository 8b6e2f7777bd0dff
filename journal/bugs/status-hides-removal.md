# The status of a removed run was a plain success

- **Found by** an independent check of recorded requests.
- **Symptom.** No field changed after `run remove`.
- **Cause.** The notice covered only the sites' statements.
- **Fix.** It also names the researcher's removal.
- **Test.** `test_status_shows_the_researchers_removal` in `tests/simulator/cluster/test_catch_up.py`.
