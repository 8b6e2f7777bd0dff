# `fedmatch.match` ignored coordinates that are nullable integers

- **Found by** an independent test of the Python API.
- **Symptom.** With `x` and `y` of type `Int64` in `obs`, the API gave another version than `fedmatch match` on the same files.
- **Cause.** `write_input` wrote every column without a NumPy type as text, so the reader found no coordinates.
- **Fix.** Nullable integers are written as they are. A second test found the same for `Float64`, which is now written as floats.
- **Test.** `test_nullable_coordinates_are_read_as_from_the_file`.
