# A zero-filled batch between the sampled blocks was accepted

Found by an independent test of the readers. The check compared batches within 16 blocks of rows, so it could miss any
batch under 6% of a large file.

It now also reads up to 512 rows of each batch that the blocks miss. Test:
`tests/datasets/sources/test_competing_evidence.py`.

Batch columns of a large file are now always read. If a column has over 64 missed batches, at most 64 evenly spaced ones
are added.
