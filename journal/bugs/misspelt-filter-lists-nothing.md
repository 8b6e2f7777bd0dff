# A misspelt partner looked as if nothing had left

- **Found by** an independent test of daily use.
- **Symptom.** `site audit --partner nort` and `run list --site nort` printed nothing and exited with 0.
- **Cause.** The name was only a filter.
- **Fix.** Both validate it. `site audit` exits with 2 and lists the known partners, and `run list` warns if a name selects
  nothing.
- **Tests.** `test_refused_run_and_release_are_listed_with_their_parties` in `tests/system/test_audit.py`.
- **Cost.** `site audit --partner` also exits with 2 for a real site without a run.
