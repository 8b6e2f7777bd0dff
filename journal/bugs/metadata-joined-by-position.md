# Cell metadata was joined by row numbers that denote other cells

**Found by** an independent test of inputs.

**Symptom.** A filtered source without ids, a table that counts from 1 beside `--exclude TYPE=NA`, and a sorted table with
R's row numbers before its id column all gave cells the annotations of others. The command exited with 0, and 16% to 25% of
the transferred labels were right. A table with pandas' index beside the source's own id column was refused.

**Cause.** The key was whichever of a few columns named the most cells. Extra rows were allowed, and completeness was checked
after the exclusions.

**Fix.** Positions join only if both sides have the same ones; [the design](../input-joins-and-proofs.md#joins) has the
rules. The source's id column is the key, with its image column if ids restart, which also joins CosMx's pair of files. Ids
written as `1.0`, numeric headers and a row of types are accepted.

**Tests.** `tests/datasets/sources/test_cell_metadata.py`, from
`test_row_numbers_join_only_the_same_numbers_despite_an_exclusion` on, and `test_join_property.py`.

**Cost.** A table that lists only some cells of a source with row numbers is refused, and so are bare row numbers beside a
filtered source. A table whose key is its row numbers is parsed once more.
