# A filtered table was refused although both files had cell ids

**Found by** an independent test of the readers' fixes.

**Symptom.** An MCMICRO export and a table of the cells that passed a quality check, both with `CellID`, were refused.
No release had this fault.

**Cause.** The ids 1 to n count as positions, which joined only the same set.

**Fix.** The table may omit cells if its key is the source's id column, it has no further id, and its ids are not
consecutive from 0 or 1. Such ids cannot have been numbered again.

**Tests.** `test_table_with_gaps_in_the_id_column_joins_consecutive_ids` and the next test in
`tests/datasets/sources/test_cell_metadata.py`.

**Cost.** A table that lacks only the last cells still needs empty rows for them.
