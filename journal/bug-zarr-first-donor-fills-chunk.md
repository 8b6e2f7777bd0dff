# A complete Zarr store is refused if its first donor fills a chunk

- **Found by** an independent test of the readers, with 4 donors of 200,000 cells. Release 0.3.0 read it.
- **Cause.** Zarr omits a chunk of zeros, and `check_column_chunks` accepts that only if the adjacent rows are zero too.
- **Open.** The rule stays, because without it a lost chunk silently gives cells to the first donor. No other rule was tried.
- **Test.** None. An expected failure raised another exception in the full suite, and was removed.

A relaxation of the similar rule for unused feature types was undone: an independent test showed that a store which had lost
that chunk then had genes such as `rna_CD3E` read as markers.
