# Export of 3 million cells

The target is 5 s, process start included. All times are from `benchmarks/export.py` or the same command alone, with
16 embedding dimensions, on a 32-core machine with a load average of 15 to 30, so they are noisy.

| Format | First version | Now |
|---|---|---|
| h5ad | 8.9, 9.7, 13.0 s | 5.1, 5.6, 8.2 s |
| Parquet | 6.9, 7.0, 7.3 s | 4.4, 5.0 s |
| CSV | 13.4, 14.6, 16.9 s | 5.2, 5.9 s |
| h5ad with a label and 10 genes | not measured alone | 11.4, 12.0, 14.7 s |

A profile of the first h5ad version showed 1.5 s of imports, 4.3 s for the embedding, 1.6 s in which `AnnData` checked
that the cell names are unique, and 1.5 s to write them as variable-length strings. Three changes followed, and were
timed only together:

- The elements are written with `anndata.io.write_elem`, without an `AnnData`. Preparation has checked the names.
- CSV and Parquet take the names as an Arrow array, and CSV computes no embedding unless there are imputed genes.
- The embedding is computed on a second thread while the names are converted and written.

The target is missed for h5ad and CSV. What remains for h5ad is the imports and the strings, both under the GIL. A
DataFrame in `obsm` stores the cell names a second time; a plain array would save that, but lose the gene names.
