# `Client` raised `TypeError` for NumPy arguments

- **Found by** an independent test of the Python client.
- **Symptom.** `impute_genes` failed for an array of names.
- **Cause.** msgspec encodes no NumPy scalar.
- **Fix.** Requests are encoded with a hook that converts strings and numbers.
- **Test.** `test_client_accepts_numpy_scalars` in `tests/simulator/cluster/test_catch_up.py`.
