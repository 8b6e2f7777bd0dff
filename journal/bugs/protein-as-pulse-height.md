# Granzyme H was dropped as a pulse height

Found by an independent test of the readers' fixes, in a table that also had Granzyme A.

**Cause.** Any name ending in H or W was grouped with the same name ending in A.

**Fix.** The letter is a pulse parameter only after a reporter or a known marker, or if most markers have one.

**Test.** `tests/datasets/sources/test_retained_features.py::test_proteins_that_end_like_pulse_parameters_are_kept`
