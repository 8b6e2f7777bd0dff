# `annotate` gave an added batch the results of another batch

- **Found by** an independent test of the readers.
- **Symptom.** Two batches named their cells `cell_0`, `cell_1` and so on. If one cell of the second was excluded, its
  unprefixed file was accepted, and 8% of its labels were right.
- **Cause.** The guard needed a prefixed twin for every name.
- **Fix.** Data without a prefixed name is refused if most of it or of a batch has twins, or if it has one twin and
  numbered names. A few equal barcodes stay acceptable.
- **Tests.** `tests/results/test_annotate.py`.
- **Cost.** The first batch's file is refused too if the batches share most names. Concatenate them.
