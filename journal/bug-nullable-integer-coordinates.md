# `fedmatch.match` ignored coordinates that are nullable integers

- **Found by** an independent test of the Python API.
- **Symptom.** With `x` and `y` of type `Int64` in `obs`, the API gave another version than `fedmatch match` on the same files.
- **Cause.** `write_input` wrote every column without a NumPy type as text, so the reader found no coordinates.
- **Fix.** Nullable integers are written as they are.
- **Test.** `test_nullable_integer_coordinates_are_read_as_from_the_file`.
