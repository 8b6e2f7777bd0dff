# Linear FCS values saved as fractions were not compensated

Found by an independent test of the readers. Any maximum up to 20 counted as a transformation, so fractions of the range
262,144 lost their compensation.

Values up to 1 that are not inferred to be logarithms are now linear if their median magnitude is at most 0.03. Test:
`tests/datasets/sources/test_competing_evidence.py`.

Linear values with a maximum between 1 and 20 still count as transformed, because arcsinh values of rare markers
resemble them.
