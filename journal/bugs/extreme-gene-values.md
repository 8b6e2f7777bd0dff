# A gene with subnormal or huge values ended a preparation

**Found by** an independent test of the kernels.

**Symptom.** A gene that varied by less than 3e-39 ended in a traceback. Values of -1e30 failed the run for its populations.

**Cause.** The test for constant features was only relative, so the inverse deviation was infinite as a float32. Transformed
values had no upper limit.

**Fix.** A deviation below 1e-35 counts as constant. Logarithms and z-scores beyond 1e12 are refused with their feature and
cell.

**Tests.** `test_extreme_gene_is_constant_or_named` in `tests/datasets/sources/test_input_errors.py`.

**Cost.** None.
