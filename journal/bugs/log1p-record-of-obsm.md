# The log1p record of an element of obsm proved the scale of X

**Found by** an independent test of the readers' fixes.

**Symptom.** After `sc.pp.log1p(adata, obsm="morphology")`, small linear values in X were read as `log`.

**Cause.** Only layers were considered as other subjects of the record.

**Fix.** Elements of `obsm` are considered too; see [the design](../input-joins-and-proofs.md#scales).

**Tests.** `test_log1p_record_applies_only_if_it_cannot_describe_obsm_alone` in
`tests/datasets/sources/test_scale_proofs.py`.

**Cost.** Logarithms of non-counts beside other small non-negative values in `obsm` need a stated scale, unless a layer
has the linear values. A logarithm of signed values or of an embedding in `obsm` goes unnoticed.
