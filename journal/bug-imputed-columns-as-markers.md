# An export's imputed columns are read as markers

- **Found by** an independent test of the readers. Release 0.3.0 has it too.
- **Symptom.** Joined to the cell table, `imputed_CD3E` becomes a linked marker. Label accuracy fell by 1 to 2 points on two datasets.
- **Cause.** No rule marks these columns as results, and `imputed_` probably counts as a shared affix.
- **Open.** No fix was completed.
- **Test.** An expected failure in `tests/datasets/sources/test_open_misreads.py`.
