# A layer named `raw` hid `raw.X`

Found by an independent test of the readers. The file was refused with the message `'raw'`, or read with half of its
genes. A layer named `X` hid `X`.

**Cause.** Layers and matrices shared one dictionary.

**Fix.** Inference never considers layers, and `--layer` accepts an element's path.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_layer_hides_no_matrix_of_its_name`
