# Counts and logarithms in one file got one scale

Found from a lead of an independent test of the readers. The logarithms of concatenated samples were transformed twice.

**Cause.** Scales were compared only between files.

**Fix.** Preparation stops if 20 or more cells have fractions that are inferred to be logarithms, and three cells with
only integers exceed them all by over 1. Without that margin, two subsets of rounded logarithms were refused.
Integers alone prove nothing, because log2(1 + count) is one for 1 and 3 counts. The check
is repeated on the scan's random sample, which sees small samples that the inference's blocks miss.

Linear genes that are not integers need other evidence. Preparation also stops if three cells exceed 20, and in most of the
others (at least 20) the two smallest values are log(1 + x) and log(1 + 2x), to base 2, e or 10. Of 2,475 matrices on one
scale, made from five real count matrices by normalising, transforming, rounding and selecting genes, this rule refused none. Of
15 mixed ones it refused 15 with 2,000 genes, 13 with 100 and 4 with 15; rounded to two decimals, 12, 9 and 2; to one decimal, none.

**Open.** Fractional linear markers among logarithms pass, as do panels so shallow that no count exceeds the logarithms.
Splitting the cells at a maximum of 20 and inferring the dim group's scale was tried for markers: with the unit chosen so that 5%
of the cells are dim, it took those of six of eight real linear panels for logarithms.

**Test.** `tests/datasets/sources/test_scale.py`

This rule has been replaced by [declared scales](../input-declared-scales.md).
