# Logarithms with a long tail were transformed twice

Found by an independent test of the readers. Logarithms over a high background, those of rare markers, and one image of
`mibi_dcis` were read as `intensities`.

**Cause.** Any long tail counted as proof of linear values.

**Fix.** If no value exceeds 20, the background must also be low, and the tail must keep growing beyond the top 0.5%.
Otherwise preparation asks for `--value-scale`. That stops the image, a public panel of four markers and all 23
simulated panels that were misread. No public dataset needs a new option. Cost: one of eight linear panels needs it
after division by its 99th percentile, as do a third of the simulated small linear panels of rare markers. One threshold
for the growth also stopped linear values clipped at 99.5% or 99.9%, so clipped and centred values have a lower one.
Still open: z-scores remove the background, and their growth was 0.83 to 1.16 for such logarithms and from 0.87 for real
linear subsets. Clipping at 99% likewise removes a positive population of 1%.
A population of 0.5% looks like a growing tail.

**Test.** `tests/datasets/sources/test_scale.py`

This rule has been replaced by [declared scales](../input-declared-scales.md).
