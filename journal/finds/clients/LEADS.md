# Clients, readers and exports: coverage and leads

The code under test was release 0.5.0 (c0600fc5). `harness.py` starts a consortium, and `check_values.py` compares its releases
and exports with the sender's cells. No node was killed or cut off in these tests.

## Held

- **Library versions.** With pandas 3.1.2, anndata 0.14.0, numpy 2.5.5 and Python 3.13, 1,429 tests of the readers, results, API, releases, store,
  donors, atlas and reports pass. One fails on an index's dtype: `test_fold_changes_of_linked_genes_and_markers_agree`. `match`, `annotate`
  and saving worked with scanpy 1.13.2, backed objects and views. `site inspect` printed the same for 8 files under both versions of pandas.
  With the lowest declared versions, including zarr 2.18, 1,237 tests pass. A consortium also ran on Python 3.14.
- **R.** Seurat 5.5.1 and SingleCellExperiment 1.20 made the whole round trip, with label accuracies of 0.83 and 0.81. Of 11 directories with various
  names and metadata, `site inspect` read 7 and refused 4.
- **Values,** on `teaseq` with random donors: as prepared, after a batch with reversed features, and after a withdrawal. The median correlation of
  the means by label with the sender's was at least 0.97 for named genes, both kinds of profile and both maps. Profiles also held for logarithms,
  z-scores, z-scores by donor, regressed values, Pearson residuals and scaled CyTOF markers. A sampled simulation of 700,000 cells gave 0.98.
- **Exports.** CSV, Parquet, h5ad and `annotate` agree for 2,019 genes. A gene set is the mean of its genes. The consensus and its score equal
  a recomputation from three runs' exports. The cells' mean `X_atlas` has a cosine of at least 0.98 with their population in the map.
- **Names.** No protein-coding symbol resolves to another gene or is read as an annotation.

## Seen, without a script

- Protein cells concentrate on few pairs: 271 of 627 in `teaseq`, and one has 430 cells. Those pairs have few mitochondrial transcripts, so genes that
  arrive by name are shifted over all cells: MT-ND4L by -20%, MBNL1 by +19%, and the z-score of MALAT1 by +0.6. All are `usable`.
- A region does not restrict the released means. A planted gene with 0 in the selected region and 2.4 outside it arrived as 0.9, as `poorly_predicted`.
- `match_population` of a run that excludes a lineage is not the map's `population`: the RNA of `mibi_dcis` had 0 to 60 and 121, against 0 to 63.
- Dense log2 CPM with a prior count, declared as `log`, makes 2,018 of 2,019 genes `usable`, with a median correlation of 0.71.
- The recipe's metadata.csv is refused if `colData` has no column. With repeated column names, R writes `1.1` where fedmatch expects `1-1`, and the error
  advises an exclusion that would drop 90% of the cells.

## Not tried

- R writes the numeric donor id 100000 as `1e+05`, which `normalize_id` would take for another person than `100000`.
- A sample sheet of another directory is matched by the end of the path (`_match_paths`), even if the file that it denotes exists.
- Files whose donors are numbered anew in each file, as by vireo, become the same persons.
- `--donor-map` beyond reading its code, and the atlas's CSV file in R.
