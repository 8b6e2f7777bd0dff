# `site datasets` named no problem while a changed source blocked transfers

- **Found by** an independent test of daily use.
- **Symptom.** Only `check` warned.
- **Cause.** The listing did not compare the sources.
- **Fix.** It prints the refusal that a transfer or a withdrawal would get, and has it as `source_problem` in JSON.
- **Tests.** `tests/site/storage/test_unreachable_sources.py`.
- **Cost.** The listing hashes a source whose metadata has changed.
