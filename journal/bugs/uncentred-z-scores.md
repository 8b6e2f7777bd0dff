# Logarithms that were scaled without centring were read as linear

**Found by** an independent test of inputs.

**Symptom.** After `sc.pp.scale(zero_center=False)`, most cells have a rare gene above 20. The values were normalised and
logarithmised again, and the accuracy was 0.77 instead of 0.82. Logarithms that were normalised to a total were read as
linear too.

**Cause.** Large values proved `intensities`, with an exception only for signed ones.

**Fix.** They prove it only if a common feature varies more than z-scores can. With unit variances and `uns["log1p"]` they
are `log`, as clipped ones already were; otherwise the command asks. It also asks if the record exists and all cells have one
total without being multiples of a unit.

**Tests.** `test_uncentred_z_scores_of_rare_genes_prove_no_linear_scale` and
`test_logarithms_with_one_total_are_not_read_as_linear` in `tests/datasets/sources/test_scale_proofs.py`.

**Cost.** None.
