# Rounded logarithms of smoothed genes were transformed twice

Found by an independent test of the fix for [small linear genes](linear-rna-is-taken-for-logarithms.md), which had
caused it. An imputed gene had a maximum of 3.15 instead of 6.30.

**Cause.** The two smallest values of a cell were steps of the rounding, such as 0.01 and 0.02, and so multiples.

**Fix.** A unit that most cells have in common is never decisive. If under a quarter of the nonzero values equal it, it is
no count of 1 and is disregarded; otherwise the scale must be stated. Of 80 public subsets of rounded logarithms that
were read as linear, 61 are now right and 19 stop.

Disregarding every cell whose smallest value is a power of ten was tried first. It silently read 58 subsets of rounded
linear genes as logarithms.

**Cost.** Linear genes that are rounded so coarsely that a count of 1 is one step need `--value-scale` (52 subsets), as
do counts divided by one constant, and small logarithms with one decimal (19 subsets).

**Test.** `test_rounding_steps_of_logarithms_are_not_count_units` and the next test in
`tests/datasets/sources/test_scale.py`

This rule has been replaced by [declared scales](../input-declared-scales.md).
