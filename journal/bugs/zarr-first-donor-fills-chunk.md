# A complete Zarr store is refused if its first donor fills a chunk

- **Found by** an independent test of the readers, with 4 donors of 200,000 cells. Release 0.3.0 read it.
- **Cause.** Zarr omits a chunk of zeros, and `check_column_chunks` accepts that only if the adjacent rows are zero too.
- **Open.** The rule stays, because without it a lost chunk silently gives cells to the first donor. No rule on the column can do
  better: with chunks of 100 rows, an intact store whose first donor has 100 cells has the same files as one whose first donor has
  60 and that has lost the chunk. Equal donor sizes or the cells' names would be a guess, and a wrong donor misdirects a withdrawal.
- **Test.** `test_first_donor_may_end_at_a_chunk_boundary_of_a_zarr_column`, an expected failure, and the next test in
  `tests/datasets/sources/test_matrix_misreads.py`. An earlier expected failure raised AttributeError under `make portability`:
  it called `Group.create_array`, which Zarr 2 lacks.

A relaxation of the similar rule for unused feature types was undone: an independent test showed that a store which had lost
that chunk then had genes such as `rna_CD3E` read as markers.
