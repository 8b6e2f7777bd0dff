# Counts were stacked with logarithms

Found by an independent test of the readers. One of two RNA files was log-transformed twice, and imputed genes rose by
up to 55%.

**Cause.** One scale was inferred from the stacked files.

**Fix.** Each file's scale is inferred too, and they must agree. For markers, magnitudes or signs must also differ: then
none of 19 real and simulated panels was refused when split into files of 50 or 500 cells.

**Test.** `tests/datasets/sources/test_scale.py`

This rule has been replaced by [declared scales](../input-declared-scales.md).
