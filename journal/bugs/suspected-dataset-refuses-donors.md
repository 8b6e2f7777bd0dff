# A suspected dataset with doublets refused both remedies

- **Found by** an independent test of the rules for imports, before their release.
- **Symptom.** `site donors assign` refused the doublets, and `site prepare` with the donor column and an exclusion was
  refused for its other options.
- **Cause.** A suspicion did not count as a problem of the dataset.
- **Fix.** A blocked dataset accepts other options. In its earlier version, a value that denotes no single donor makes a
  pool of all.
- **Tests.** `tests/site/donors/test_corrections.py`.
- **Cost.** None.
