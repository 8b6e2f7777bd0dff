# Unrounded channel values were read as linear

Found by an independent test of the readers. The test for a logarithmic axis from 0 to 4,096 ran only on integers, so
floats were compensated and transformed again.

Such floats are no longer compensated, and their scale is ambiguous: image intensities over a high background can
resemble them. Test: `tests/datasets/sources/test_competing_evidence.py`.
