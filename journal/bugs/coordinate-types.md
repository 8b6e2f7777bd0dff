# Sparse or text coordinates caused a traceback

Found by an independent test of the readers. `obsm["spatial"]` raised `TypeError`.

**Cause.** A dense numeric array was assumed.

**Fix.** Both are converted to numbers, or refused with the name of the element.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_coordinates_of_other_types`
