# A serum level with a decimal made logarithmic genes linear

Found by an independent test of the readers. A column `CRP` with values such as 48.5 counted as a gene, and its maximum
made the scale `intensities`. Only integer columns were suspected.

A column whose values above 20 are each shared by 20 cells on average is now suspected too, and the error names it.
Test: `tests/datasets/sources/test_competing_evidence.py`.
