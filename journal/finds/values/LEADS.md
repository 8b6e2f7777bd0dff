# Released means, readers and the client: coverage and leads

The code under test was de36d972, compared with release 0.5.0. No node was killed or cut off.

## Held

- **Means.** One draw each of `mibi_dcis`, `teaseq` with eight random donors, and its z-scores, under the default floors.
  In `mibi_dcis`, 137 genes are usable. By name, 8 of their means by label are off by a factor of 2 and over 0.5 from the sender's cells, local ones included; five of these are NK genes that spread between NK and CD8 T cells.
  KRT19, SCGB2A2 and MUCL1 stay out of T cells. In the map of meta-cells, 8 of 91,652 values of specific genes exceed 1 where the label's mean is under 0.1.
- **Readers.** `site inspect` of both releases on about 200 inputs: 90 outputs of scanpy 1.11 and muon, the public exports, metadata tables, encodings and Parquet. The differences are the finds, the leads below, and intended ones.
  Of 58 rewritten forms of a metadata table, none was misread.
- **Forks.** 48 children of one client, half of them while three threads used it, got their own runs, lists, maps and releases. None hung.
- **`annotate`.** Repetitions, saved files, concatenations, subsets and nested keys work, and a taken `X_pca` is refused.

## Seen, without a script

- **Blood loses its lineage genes.** With eight random donors, which cannot differ, 875 of the 2,019 genes of `teaseq` are `suppressed`, against 3 in 0.5.0; 953 are usable, against 1,288.
  They include CD3D, CD3E, CD4, CD8B, CD14, CD19 and FCGR3A, whose means by label correlate with the sender's at 0.91 to 0.99. The manual names only "few or very different donors".
- A gene set of KRT19 and KRT8, or of SCGB2A2 and KRT8, is `usable`, although SCGB2A2 is imputed at 0.07 where 3.2 was measured. Only the journal states the majority rule.
- A usable gene's profile can be twice its measured mean, through the noise and the level factor together: RPS24 is 7.5 in epithelial cells, against 3.8.
- Tryptase is usable, and is imputed in myeloid cells at 37% of the mast cells' level, where 2% was measured.
- Protein data with `layers["log"] = X.copy()` and then `regress_out` or `combat` now need `--value-scale` (6 of 6 files), and so do two of three with a further arcsinh layer.
- A layer of strings beside logarithms now exits with "could not convert string to float", without naming the layer.
- Two unknown antibodies with a feature type, such as CLA and IgG-Fc, are taken for hashtags if they are bright in different cells (2 of 6 pairs). `--panel` is the remedy.
- A Windows-1252 file with "µm²" in its header and "ÄÖÜ" or "ß”" in a late row was read, and is now refused with a right remedy.
- A source with repeated barcodes, or an FCS file, no longer joins a table of only the gated cells. A source with R's row names no longer joins R's table after it is sorted. Both follow the new rules.

## Changed tests

| Test | Judgement |
|---|---|
| `privacy/test_profiles.py` | Weaker: the tables are built with the flags mocked away, and the new test of flags compares only broad deviations. Neither sees [a donor's own genes](flags_name_genes_of_one_donor.md) |
| `privacy/test_atlas.py` | The flagged values are refilled from the profiles, so no test reads the map's NaN pattern as an estimate. Otherwise as strict |
| `datasets/preparation/test_pooling.py` | The two thirds now apply to capped instead of raw values. That follows the new rule, but no test bounds the raw share any more |
| `privacy/test_disclosure.py`, `test_threshold_limits.py`, `datasets/preparation/test_sampling.py`, `results/test_annotate.py` | Stricter |
| `datasets/sources/test_matrix_formats.py` | The deleted FCS test has a replacement for integers and floats in `test_fcs.py` |
| `atlas/test_consensus.py`, `datasets/sources/test_scale.py`, `preparation/test_noise.py`, `method/test_donor_floor.py`, `test_misleading_calls.py`, `releases/test_genes.py`, `test_columns.py` | They follow intended changes, and are as strict |

## Not tried

Flags of markers and across withdrawals; sampled datasets; `mimitou` and `mibi_breast` as senders of means; files written by R itself; MuData and Zarr; a fork during a change of servers.
