# Counts and logarithms in one file got one scale

Found from a lead of an independent test of the readers. The logarithms of concatenated samples were transformed twice.

**Cause.** Scales were compared only between files.

**Fix.** Preparation stops if 20 or more cells have fractions that are inferred to be logarithms, and three cells with
only integers exceed them all by over 1. Without that margin, two subsets of rounded logarithms were refused.
Integers alone prove nothing, because log2(1 + count) is one for 1 and 3 counts. The check
is repeated on the scan's random sample, which sees small samples that the inference's blocks miss.

**Open.** Fractional linear values among logarithms pass, as do panels so shallow that no count exceeds the logarithms.
Splitting the cells at a maximum of 20 was considered and not built: the dim cells of any linear file would form such a group.

**Test.** `tests/datasets/sources/test_small_values.py`
