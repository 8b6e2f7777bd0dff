# Large gene values were clipped without a warning

- **Found by** an independent test of a site's storage.
- **Symptom.** With `--value-scale scaled`, every imputed value above 65,504 arrived as 65,504.
- **Cause.** A release is float16, and the sender clipped to its range.
- **Fix.** Such a release is refused, and the error names the limit.
- **Test.** `test_value_beyond_the_range_of_float16_is_refused` in `tests/releases/test_genes.py`.
