# Linear FCS values saved as fractions were not compensated

Found by an independent test of the readers. Any maximum up to 20 counted as a transformation, so fractions of the range
262,144 lost their compensation.

Values up to 1 that are not inferred to be logarithms are now linear if their median magnitude is at most 0.03. Test:
`tests/datasets/sources/test_competing_evidence.py`.

Linear values with a maximum between 1 and 20 still count as transformed, because arcsinh values of rare markers
resemble them.

**Second fix.** The cause was two decisions about one question: such events were normalised as linear, but left
uncompensated as logarithms. Both limits are deleted. The stated scale decides, or else the ordinary inference, and
preparation stops if that is undecided or disagrees with a file's. Of 26 subsets of public panels with simulated spillover
and a maximum of 10, six had been read as linear without compensation; four are now compensated, and two need the
option. None changes at the instrument's range or after an arcsinh. Three subsets of one cell type have a short tail and
are still taken for logarithms. Test: `tests/datasets/sources/test_scale.py`.

This rule has been replaced by [declared scales](../input-declared-scales.md).
