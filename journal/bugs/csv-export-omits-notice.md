# A CSV export did not show the notice of a withdrawal

- **Found by** an independent test of the clients.
- **Symptom.** The partner's steward never learned that a donor had been withdrawn from the run.
- **Cause.** The notice was only in the metadata, which CSV lacks.
- **Fix.** Export and `annotate` also give it as a warning.
- **Test.** `test_csv_export_prints_the_notice_of_a_withdrawal` in `tests/site/test_export_targets.py`.
