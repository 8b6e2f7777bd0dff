# The log1p record of a layer proved the scale of X

**Found by** an independent test of inputs.

**Symptom.** After `sc.pp.log1p(adata, layer="log")`, z-scored linear values in X were read as `scaled`. The accuracy was
0.70 instead of 0.81, or the run failed for its lineages.

**Cause.** scanpy writes the same `uns["log1p"]` for any matrix.

**Fix.** The record counts only if no layer can be its sole subject; see [the design](../input-joins-and-proofs.md#scales).

**Tests.** `test_log1p_record_applies_only_if_it_cannot_describe_a_layer_alone` in
`tests/datasets/sources/test_scale_proofs.py`.

**Cost.** Logarithms of non-counts beside an unrelated layer of small values need a stated scale. `fedmatch.match` also
writes the layers of an object with the record to its temporary file.
