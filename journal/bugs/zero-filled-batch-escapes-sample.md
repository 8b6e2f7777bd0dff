# A zero-filled batch between the sampled blocks was accepted

Found by an independent test of the readers. The check compared batches within 16 blocks of rows, so it could miss any
batch under 6% of a large file.

It now also reads up to 512 rows of each batch that the blocks miss. Test:
`tests/datasets/sources/test_competing_evidence.py`.

Batch columns of a large file are now always read. If a column has over 64 missed batches, at most 64 evenly spaced ones
are added.

**Second fix.** That limit let one of 400 batches pass. The sampling is deleted: one pass over the matrix keeps a bit for
each value, and all batches are compared. Cost: each opening of a new protein source reads it once. No public panel is
newly refused in batches of 30 or 120 cells. Test: `test_zero_filled_batch_among_many_small_ones_is_refused`.
