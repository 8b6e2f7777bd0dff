# The real-data benchmark

## Problem

The [first benchmark](version-1-accuracy.md) met 63 of its 73 checks while the method was wrong on tissue. It had two blood
datasets, scored one direction, had no site without whole lineages, and tested wrong links in 20 runs, all with every link.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Unit of the overlap targets | The mean over seeds: one wrong run between two failed ones looks safe | The single run |
| Cells of unknown lineage in a subset | Keeping them: 39% of the protein cells of `codex_spleen_stvea` are unlabelled, so a site "without B cells" would keep many | Subsets drop them, and as partners they are neither right nor wrong |
| Runs for a rate of 1 in 100 | 20 runs, whose 95% bound is 14% even if none succeeds | 280 to 360 for each link count: the bound is then 0.8% to 1.1% |
| The meaning of permuted genes | One control | Permuted names and permuted values. With 12 or more links, they passed version 1 in 8 and 29 of 240 runs |
| Reference | A CCA on the true partners, which five of the nine datasets lack and which the method exceeded | Stored figures of version 1, and quoted peers |
| Unit of the cache | A pair of sites | One site: the 528 overlap runs share a few subsets |

The metrics equal those computed from the exported files of `fedmatch match`, to four digits, on `mibi_breast` and
`mimitou_shifted`.

## Version 1 (commit f719981)

`benchmarks/accuracy/reference.csv` has its accuracies. The other parts:

| Part | Result |
|---|---|
| `real` | Mean accuracy 0.709 and macro recall 0.637; mean AUROC 0.636 for protein cells and 0.662 for RNA cells |
| `overlap` | 73% of 528 runs are safe, and 122 give over 25% of a site's cells a wrong lineage. Of the runs with a shared lineage, 53% succeed |
| `wrong-links` | With 5, 6, 8, 12, 20 and all links, 100%, 100%, 29%, 5.3%, 5.4% and 3.3% succeed |
| `few-links` | 96% of the runs with 12 or more links succeed; on `codex_spleen_stvea`, 90%, 70% and 50% with 12, 16 and 20 |
| `order` | Row order changes accuracy by up to 0.048, cell names by 0.049 and the seed by 0.017 |
| `scales` | The range over the scales is 0.07 to 0.24, with z-scored and min-max values usually lowest. `codex_spleen_stvea` fails as CLR |

## The parts in release 0.5.0

| Part | Cases | Targets |
|---|---|---|
| `real` | The ten real datasets, with and without declared lineages | From protein to RNA, mean accuracy 0.77 and macro recall 0.70 on the nine with a peer; `mibi_breast` 0.78, with at most 20% wrong. No dataset below its best peer, or 0.01 below the reference in either direction. No failed run, and at most 3% of the cells of shared types unmatched |
| `overlap` | Subset files of each real dataset: one of its three largest lineages at one site or at both, the dominant lineage missing or reduced 20-fold, and T + B against T + myeloid | With declared lineages, at most 2% of the runs give over 25% of a site's cells a wrong lineage. Half of the runs with a common lineage succeed |
| `undeclared` | The same files without declarations | At most 5% of the runs are that wrong |
| `one-too-many`, `one-too-few` | The same files. Each site also declares its tissue's largest absent lineage, or omits a random one of several | None |
| `traces` | One site has 1% or 3% stray cells or doublets of a large lineage, which is half of the other site. Undeclared, declared without that lineage, and declared with it | No run gives over 25% of a site's cells a wrong lineage |
| `dim-markers` | The markers of the largest lineage, or of all, at 30% to 3% of their signal, against RNA with and without that lineage | The same |
| `filters` | The same selections, but for the reduction, as filters on the whole datasets | Those of `overlap` |
| `wrong-links` | 5, 6, 8, 12, 20 or all links, which are shuffled, or whose gene names, gene values or marker values are permuted. About 360 runs for each count | At most 1 run in 100 succeeds, for each count and each kind |
| `few-links` | Random subsets of 5 to 20 correct links | 90% of the runs with 12 or more succeed |
| `order` | Shuffled rows, rows sorted by label, renamed cells, and three seeds | Accuracy changes by at most 0.02 |
| `scales` | The linear protein datasets as counts, with a random gain for each marker, z-scored, min-max scaled, arcsinh, z-scored arcsinh and CLR | Accuracies within 0.03 of each other |
| `tissue` | The tissue scenarios, seeds 1 to 5 | `imaging`, `tumour` and `carcinoma` succeed. No run gives over 25% of a site's cells a wrong lineage |
| `donors` | `imaging`, `tumour`, `carcinoma`, `mibi_breast` and `mibi_dcis`, with and without the floor of 3 donors; the last two also with two T-cell filters | No run fails under the floor, and 95% of the selected cells are matched |
| `floor` | The protein cells of `mibi_breast` and `mibi_dcis` with all or a third of the RNA of `mibi_dcis`, under the default policy and without a floor. Three site secrets, the built-in links, and released labels in both directions | No run fails. The floor costs at most 0.02 in coverage, lineage accuracy and wrong lineages of the protein cells, and 0.03 in those of the RNA cells; 0.06 in the protein cells' type accuracy and in carcinoma that is labelled as normal; and 0.15 in any run's Spearman correlation of the donors' CD4 shares |
| `atlas` | 19 consortia of real datasets that are [divided among sites](../docs/atlas.md#accuracy) | The consensus gains 0.05 over the mean partner and loses nothing against the best. Its score has an AUROC of 0.77. 95% of swapped labels are flagged. In `mibi_dcis`, the embedding loses at most 0.02 in purity, mixes the modalities at 0.55 and transfers labels at 0.90 |
| `large-tumour` | `simulate --cells 1000000 --scenario tumour --seed 3` with the floor of 3 donors, declared and undeclared | Declared runs succeed. No run gives over 10% of a site's cells a wrong lineage |
| `held-out` | The paired scenarios, seeds 101 to 103, for evaluation only | At most 0.01 below the reference |
| `independent` | A second generator with continuous intensities, negative binomial counts and a random tree of types; up to 100,000 cells | The same |
| `tuning` | The paired scenarios, seeds 1 to 3. It runs only when named | The same |

`held-out`, `tuning`, `donors`, `floor` and `large-tumour` prepare their sites with the donor column, a floor of 3 and mixing, as a site does. The other
parts prepare as `fedmatch match` does. `filters`, `tissue`, `donors` and half of `wrong-links` declare lineages too.
Declarations come from the scoring labels. A simulated site has 20,000 cells. With `--cells` above 200,000, a paired scenario
runs once for each of two biologies.

The *reference* has the figures of this release, in `benchmarks/accuracy/reference.csv`; `--update-reference` replaces them.

## Figures of release 0.5.0

[Accuracy](../docs/accuracy.md) has the main figures. These are of the same run of `make accuracy`; a slash separates protein from RNA cells.

| Missed target | Measured |
|---|---|
| `real`: mean macro recall 0.70, declared | 0.692 |
| `real`: no dataset below its best peer | The spleen is 0.042 below Harmony in accuracy |
| `real`: at most 3% of shared types unmatched | 10% to 11% of the tumours' protein cells, 7% of the RNA of `mimitou`, 3.4% of the spleen |
| `dim-markers`: no run over 25% wrong | Two, [with a warning](lineage-traces.md#further-attempts) |
| `order`: the seed changes at most 0.02 | 0.043 |
| `scales`: a range of 0.03 | 0.10 in `cytof_marrow`, 0.08 in the spleen, and at most 0.04 elsewhere |
| `tissue`, `donors`, `independent`: no failed run | 9 of 45, 12 of 57 and 3 of 45 |
| `donors`: 95% of the filtered T cells are matched | 82% / 100% in `mibi_breast`, 86% / 65% in `mibi_dcis` |
| `floor`: a loss of at most 0.02 | 0.033 in coverage and 0.023 in lineage accuracy, of which [the donors' noise](cohort-noise.md#cost) has a part |
| `atlas`: a gain of 0.05 over the mean partner; 5% false alarms | 0.035; 8% |

Against the reference from before the last speed changes, `real` also missed by 0.014 in `mibi_dcis`, which is the seeds' variation, and the second generator
by 0.014 in macro recall, which is [a real loss](speed-candidates.md#a-loss-that-the-release-check-found). The part `tuning` missed by 0.011 in `unequal`, which was not traced.
The reference was then replaced.

| `floor` with a third of the RNA: no floor → default policy | `mibi_breast` | `mibi_dcis` |
|---|---|---|
| Protein cells with a label | 0.91 → 0.88 | 0.94 → 0.95 |
| With the right lineage; a wrong one | 0.80 → 0.77; 0.12 → 0.11 | 0.84 → 0.85; 0.10 → 0.10 |
| With the right type | 0.52 → 0.73 | 0.71 → 0.81 |
| Carcinoma labelled as normal; with all RNA | 0.18 → 0; 0.18 → 0.04 | 0.15 → 0; 0.16 → 0.13 |
| Worst Spearman correlation of the donors' CD4 shares; with all RNA | 0.75 → 0.93; 0.85 → 0.92 | 0.64 → 0.64; 0.53 → 0.65 |
| RNA cells with the right lineage; type | 0.92 → 0.94; 0.89 → 0.82 | 0.94 → 0.91; 0.91 → 0.84 |

| `donors`: accuracy | No donor column | Default policy | Local cells |
|---|---|---|---|
| `imaging` | 0.65 / 0.73 | 0.74 / 0.85 | 1% / 0% |
| `tumour` | 0.55 / 0.58 (20% fail) | 0.44 / 0.50 (40% fail) | 11% / 0% |
| `carcinoma` | 0.38 / 0.50 (40% fail) | 0.43 / 0.49 (40% fail) | 18% / 30% |
| `mibi_breast`, with a floor at the protein site only | 0.81 / 0.93 | 0.78 / 0.91 | 17% / 0% |
| `mibi_dcis` | 0.77 / 0.90 | 0.81 / 0.85 | 13% / 39% |

Those failures are of five biologies with one draw of the noise each, and had been 20% and 0% before the donors' noise. That looked like a regression, so both
versions ran with six site secrets: 9 of 60 runs failed before and 12 of 60 after, and the others had the same accuracy, 0.72 to 0.74 from protein to RNA.

With one lineage too many or too few in each declaration, 99% of 197 runs are safe, and 26% and 20% succeed. With traces that are declared, 99% of 224 are safe
and 7% succeed. [Each gene's status](gene-quality.md), from `experiments/gene_quality.py` with about 2,000 genes; `mibi_dcis` is unpaired, so its RNA cells are compared with their own imputation:

| | `teaseq` | `mimitou` | `mibi_dcis` |
|---|---|---|---|
| Spearman correlation of `predictability` with the imputation's correlation | 0.92 | 0.94 | 0.84 |
| Median correlation of `usable` genes; of `poorly_predicted` ones | 0.29; 0.08 | 0.35; 0.07 | 0.39; 0.06 |
| Flagged, of the genes with a correlation below 0.1 | 93% | 91% | 94% |
| Flagged, of those below a quarter of their level | 4 of 4 | 10 of 11 | 95% of 202 |
| Flagged, of those with a correlation above 0.3 and half of their level | 0% | 0% | 5% |

These earlier figures were not measured again. Without `mix_lineages`, about 15% of the protein cells of `floor` get a label, and 4% to 5% a wrong lineage.
With every marker of `teaseq` split into two channels, none of 200 runs with shuffled links succeeds. In one test, 7 of 3,000 pairs of the assignment differ from the optimum.
