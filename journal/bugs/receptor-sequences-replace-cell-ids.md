# Receptor sequences replaced integer cell ids

Found by an independent test of the readers. Beside a Matrix Market file, integer ids counted as row numbers if the next
column contained eight bases, as `cdr3_nt` does.

A barcode now has 8 to 32 consecutive bases, and a column whose header names a receptor, clone or guide does not replace
the integers. Test: `tests/datasets/sources/test_competing_evidence.py`.
