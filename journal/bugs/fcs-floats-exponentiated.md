# Floating-point FCS values were exponentiated

**Found by** an independent test of inputs.

**Symptom.** Linear floats with the instrument's `$PnE` of `4,1` gave an accuracy of 0.71 instead of 0.81. `$PnR` of `NA` and
`$PnE` of `0` ended in Python's messages.

**Cause.** `$PnE` was applied to every data type, although the standard defines floats as linear.

**Fix.** It applies only to integers and text, and floats with such a keyword cause a warning. A keyword that is no number is
named, and the range of linear floats is not needed.

**Tests.** `test_logarithmic_amplification_is_undone_only_for_integers` and the next test in
`tests/datasets/sources/test_fcs.py`. It replaces a test that expected the exponentiation of floats.

**Cost.** None.
