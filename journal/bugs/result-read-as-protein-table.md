# The imputed genes under another key were read as the protein data

**Found by** an independent test of inputs.

**Symptom.** After `annotate(key_added="south")`, `fedmatch.match` read `obsm["south_imputed"]` instead of X.

**Cause.** Only the key `match_imputed` was excluded.

**Fix.** No key that ends in `_imputed` is selected without `--layer`, nor the embedding of a result whose key is named like
proteins.

**Tests.** `test_fields_of_a_result_are_no_protein_table` in `tests/datasets/sources/test_cell_identity.py`.

**Cost.** None.
