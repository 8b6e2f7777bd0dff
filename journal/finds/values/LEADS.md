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

## Second check: granulocytes, caps, flags and row order

The code under test was aad57dbc, compared with release 0.5.0 in 22 matches of whole or reduced public pairs, and in 13 atlases. No node was killed or cut off.
The finds are [monocytes](monocytes_taken_for_granulocytes.md), [the cap](cap_hits_right_myeloid_cells.md) and [the map](dominant_donor_voids_pools.md).

### The plasmablasts of `mibi_breast`

Their matches are probably right, and their transferred label is wrong. The 175 RNA cells, which have MZB1 and JCHAIN, go to one or two protein meta-cells, nearly all to ten cells of one donor.
These have the markers of plasma cells: CD138 at the 98th percentile, CD31 and CD63 at the 99th or above, pS6 at the 93rd, and no CD20, CD3, CD11c or keratin. The source has no
plasma label, and calls five of them macrophages, four "other immune" and one DC or monocyte. So all plasmablasts become a confident `Myeloid`. This reading is model-made.

The change from 0.00 is fragile. With seven lineages declared on both sides and the built-in links, release 0.5.0 already has 0.99. Removing the 400 protein neutrophils now gives 0.00.

### Held

- **Row order.** Two permutations of three pairs, each side with 1,500 copies under other labels, gave identical fields and imputed genes. No dataset was large enough to be sampled.
- **Full panels.** No label of `teaseq` or `mimitou` changes by over 0.2 in its matched, confident or right share. Nor does one of `teaseq` without either CD14 or HLA-DR.

### Seen, without a script

- With five random donors, `teaseq` has 13,346 fold changes instead of 20,650. CD79A has none in naive B cells, and CD8A none in naive CD8 T cells, because a population without expression is NaN.
- 20% of the RNA myeloid cells of `mibi_breast` are labelled `Neutrophils`, against 3% in 0.5.0, although 86% of the protein neutrophils are left out.
- The spleen's RNA NK cells fall from 0.67 to 0.43 right, and the RNA myoepithelium of `mibi_dcis` without CD14 from 0.98 to 0.39. Both are of one seed.

### Changed tests

| Test | Judgement |
|---|---|
| `privacy/test_profiles.py` | Still weaker: the tables have the flags mocked away, and `test_flags_describe_no_donor` compares only broad deviations, so it misses the map's leak |
| `privacy/test_atlas.py` | It asserts the NaN pattern, but refills the values before any estimate, so it misses that leak too. The failed atlas after a withdrawal is as strict |
| `atlas/test_map.py` | Weaker: `all()` became `any()`, so a gene with one value counts, and nothing here bounds the NaN share. Four of ten links may lack a fold change. The printed values are stricter |
| `atlas/test_fold_changes.py` | The numbers follow the new formula, and the z-scores have their own test. No test requires that a label's exclusive marker keeps a fold change |
| `datasets/preparation/test_pooling.py` | The bound on a donor's share reads capped values under a donor floor, which is weaker but intended. Two exact tests are new |
| `method/test_filters.py` | A non-strict expected failure is now strict, and a passing variant declares granulocytes: stricter |
| `method/cell_reference.py` | It takes `is_doubtful` from the product, so it checks the cap's application but not its choice |
| `method/test_donor_floor.py`, `test_misleading_calls.py` | As strict; the first runs under both rules |

### Not tried

The refusal of columns on separate processes, above all a filter on the value of all donors but the exempt one; row order in sampled datasets; granulocytes under a donor floor or with a partner of 0.5.0.

## Third check: limited shares in flags, joins and log1p records

The code under test was ab7f9cb3, in 4 atlases, 2 runs, 5 preparations in one process, and one match and 29 inputs under both it and release 0.5.0. No node was killed or cut off.
The finds are [the map](flags_name_genes_of_small_lineage.md) and [a renumbered table](renumbered_table_joins_by_prefix.md).

### Held

- **Flags.** One donor's genes among those of B cells or monocytes give r = 0.23 to 0.40 in the NaN values, also at three times the level. There, `is_suppressed` gives 0.51 and 0.55.
- **Granulocytes.** `cytof_blood` with its neutrophils, but without CD14 and HLA-DR, has the matched and right shares of 0.5.0. No neutrophil's score exceeds 0.5.
- **Readers.** None of 18 forms of `obsm` ends `site inspect` with an error. Tables with gaps join two files.
- **`annotate`** repeats on an object, a saved file, a subset and two concatenations. An import refuses `1e+05` after `100000`, and accepts it in a new cohort.

### Seen, without a script

- Protein logarithms with `uns["log1p"]` were `log` in 0.5.0, and are `ambiguous` beside NMF factors, a vector of fractions, or neighbourhood proportions with some rows of zeros. The journal names that cost.
- A table counted from 0 that lacks its first cell and has gaps joins a source counted from 1, shifted by one, as in 0.5.0.
- With several files, a table with gaps is refused if one file lacks only its last cell. Release 0.5.0 joined it.
- On the reduced panel, all neutrophils still get the label `Mono` with a label score over 0.5. The share of γδ T cells with a score over 0.5 falls from 0.87 to 0.25.
- `check_spellings` takes `1e5`, `1e05` and a spreadsheet's `1,2E+05` for other donors than the plain numbers.

### Changed tests

| Test | Judgement |
|---|---|
| `releases/test_released_means.py`, distorted means | Weaker, and declared: it exempts means that are too low where one donor has 66% of a population's sum, however low. The former assertion is a strict expected failure, but without `raises`, and nothing bounds the exempt share |
| `releases/test_released_means.py`, one donor | Stricter: it compares all flags, for two means. In its data, that donor has a sixth of the whole signal, so it cannot see the find |
| `deploy/test_shared_directories.py` | As strict: it still requires "already serving". No case there keeps the copy's former directory |
| `results/test_annotate.py` | The test of dropped fields now has only a label that copies `match_label`. That is intended, and a new test covers the refusal |

### Not tried

`annotate` with transferred labels or an atlas; `--donor-map` for an id with an exponent; corrected layers.
