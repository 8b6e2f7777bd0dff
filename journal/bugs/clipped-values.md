# Clipped linear values were exponentiated

Found by an independent test of the readers. Intensities clipped at the 98th percentile were read as `scaled`, with an
accuracy of 0.81 instead of 0.89.

**Cause.** Clipping removes the tail that tells linear values from logarithms, and one threshold decided.

**Fix.** Clipped markers are measured below their limit, and between two thresholds preparation asks for
`--value-scale`. The median as the reference separated worse than the 90th percentile. Most clipped logarithms, and
linear values clipped at 95% or less, now need the option. So do binned logarithms from zero, by the medians of their nonzero values.
Stopping at all short-tailed integers up to 4,096 also stopped true counts in 23 tests of the preparation, so it was
undone.

**Test.** `tests/datasets/sources/test_scale.py`

This rule has been replaced by [declared scales](../input-declared-scales.md).
