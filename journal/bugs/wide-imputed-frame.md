# An object with all imputed genes could not be saved

**Found by** an independent test of the clients.

**Symptom.** After `annotate(genes="*")` with 4,792 genes, `write_h5ad` failed, and had truncated the user's file by then.

**Cause.** anndata lists a data frame's columns in one HDF5 attribute, which holds about 4,090 names.

**Fix.** Over 4,000 columns are added as an array, with their names in `uns` and a warning. A refusal would have left no way
to get all genes into the object.

**Tests.** `test_object_with_thousands_of_imputed_genes_can_be_saved` in `tests/results/test_annotate.py`.

**Cost.** A program that selects such a column by name must look the name up in `imputed_names`.
