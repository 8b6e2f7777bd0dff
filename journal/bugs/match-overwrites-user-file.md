# `match` replaced a user's `rna.h5ad` and `run.json`

- **Found by** an independent test of the readers.
- **Symptom.** With another program's `run.json` in the output directory, `match` replaced a data file there and exited
  with 0.
- **Cause.** The existence of `run.json` marked the whole directory as an earlier output, and that file itself was never
  checked.
- **Fix.** Each of the three files is replaced only if its content shows it to be an output: an h5ad file with a run id
  and no matrix, or a run's status. The check is repeated after the run.
- **Test.** `test_only_earlier_outputs_are_replaced` in `tests/system/test_match.py`.
