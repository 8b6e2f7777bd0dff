# fedmatch.match raised errors of h5py, anndata and Python

**Found by** an independent test of inputs.

**Symptom.** Arrays of objects, a tuple or an integer key in `uns`, a column named `.`, a data frame as the metadata and
`transfer_labels=None` raised errors that named no argument.

**Cause.** Only data frames were converted before the object was written, and several arguments were not checked.

**Fix.** Numeric object arrays and lists of names are converted. Any other failure to write an element, and an argument of a
wrong type, raise an `InputError` that names it.

**Tests.** `test_object_arrays_and_unusual_keys_are_read` and the next two tests in
`tests/datasets/sources/test_input_errors.py`.

**Cost.** None.
