# Corrected logarithms beside their layer needed a stated scale

**Found by** an independent test of the readers' fixes.

**Symptom.** Protein data with `layers["log"] = X.copy()` and then `regress_out` or `combat`, or with a further arcsinh
layer, needed `--value-scale`. A layer of strings ended the command. No release had these faults.

**Cause.** The [check of layers](log1p-record-of-a-layer.md) knew no correction, required every layer to be excluded,
and converted each to numbers.

**Fix.** It tests the identities of both corrections, accepts a layer whose logarithm is X as a proof, and skips text;
see [the design](../input-joins-and-proofs.md#scales).

**Tests.** `test_log1p_record_applies_to_a_corrected_copy_of_the_layer` and `LAYER_CASES` in
`tests/datasets/sources/test_scale_proofs.py`.

**Cost.** Such a file's `obs` is read once more. A correction whose covariates were deleted from `obs` still needs a
stated scale.
