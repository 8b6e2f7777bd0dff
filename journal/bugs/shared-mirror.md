# Two sites with one mirror exported a wrong matching

- **Found by** an independent test of the operator's tools.
- **Symptom.** Both sites ended with the same half of a result. Their exports exited with 0, and agreed in 12% of the
  labels instead of 89%.
- **Cause.** A result's file is named after its run alone, the mirror's copy wins a repair, and a mirror had no owner.
- **Fix.** `init` and every start mark the mirror with the site's name and refuse another site's. `check` reports it
  too.
- **Test.** `test_second_site_cannot_use_a_mirror` in `tests/deploy/test_shared_directories.py`.
