# Renumbered names such as `cell-7` got other cells' results

- **Found by** a review of the known limits.
- **Symptom.** After rows were deleted and the names numbered again, `annotate` and the recipe for R joined them to
  other cells.
- **Cause.** Only bare row numbers counted as positions.
- **Fix.** Names that count up without a gap are refused if the result has higher numbers. Treating all such names as
  positions would have refused every subset of them. A subset that was taken after the renumbering, or a renumbered
  permutation, leaves no evidence in the names.
  The number may also come first, as after `anndata.concat`.
- **Tests.** `tests/results/test_annotate.py`. The recipe was run by hand.
- **Cost.** The first rows of numbered data, as in `adata[:100]`, cannot be annotated alone.
