# Clipped logarithms of rare markers were read as linear

Found by an independent test of the readers' fixes, with arcsinh values clipped at the 99th percentile and 6% positive cells.

**Cause.** The last decile then spans the gap between the background and the positive cells, which is wide on either scale.

**Fix.** A long clipped tail decides only if it thins out towards the limit, or spans 90% of the range. Otherwise the scale
must be stated: linear values with a narrow positive population have the same shape. No result changes for eight public
panels at three limits. The density alone, without the spans of the deciles, also stopped linear values clipped at 95%. Still open: the clipped
logarithms of a panel of rare markers are read as linear if their positive cells are too spread out
or too few to form a peak below the limit.

**Test.** `tests/datasets/sources/test_scale.py`

This rule has been replaced by [declared scales](../input-declared-scales.md).
