# A gene and a marker shared one column of the map

- **Found by** an independent test of atlases.
- **Symptom.** A gene named `CD4_protein` and the marker `CD4` had one column, whose `side` was `rna`.
- **Cause.** The columns were keyed by their names alone.
- **Fix.** They are keyed by side and feature, and such a gene gets the suffix `_rna`.
- **Tests.** `tests/atlas/test_map_columns.py`.
- **Cost.** None.
