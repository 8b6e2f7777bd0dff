# Extreme dates, Latin-1 arguments and damaged backups ended in tracebacks

**Found by** an independent test of the guards.

**Symptom.** `--until 9999-12-31`, a gene that is not UTF-8, a NUL in a label map and 28 of 9,915 changed bits of a backup
exited with 1.

**Cause.** Date arithmetic overflowed, text was first encoded deep in a request, and each call of `zipfile` caught another
few of its errors.

**Fix.** Dates are clamped. The client refuses text with surrogates, and so does any command that fails to encode one. A
label map refuses NUL. One function converts every error of `zipfile`, except a fault of the system.

**Tests.** `tests/test_client.py`, `tests/deploy/test_backup_format.py`, and `test_label_that_hdf5_cannot_store_is_refused`
in `tests/datasets/sources/test_input_errors.py`.

**Cost.** None.
