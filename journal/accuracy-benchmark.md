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
