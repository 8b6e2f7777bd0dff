# Donor ids of eight digits were merged

Found by an independent test of the readers. Eight donors in an FCS channel became five.

**Cause.** Annotations in a matrix were read through float32.

**Fix.** A column that reaches 2^24 is read again in float64, in every matrix format. Ids that the file itself stores as
float32 cannot be recovered.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_long_donor_ids_are_exact`
