# `--add` accepted another measurement of the markers

- **Found by** an independent test of the readers.
- **Symptom.** A batch of `Nucleus: Sum` joined a dataset of `Cell: Mean`, and 29% of the cells had no lineage.
- **Cause.** Measurements were compared only among the files of one import.
- **Fix.** They are compared between batches too, from the stored interpretations. A detached batch now keeps its
  interpretation.
- **Tests.** `tests/site/commands/test_additions.py`.
- **Cost.** None. A batch that 0.5.0 has detached cannot be compared.
