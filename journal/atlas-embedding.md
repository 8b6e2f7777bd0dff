# One embedding for all sites of an atlas

## Problem

Every run has its own axes. A prototype aligned them by generalised Procrustes analysis of each site's meta-cell scores, and
then moved each site by half the mean difference of its pivot pairs in 32 soft clusters. Its clusters came from the pooled
scores of all sites, which no node has.

## Options

The first plan had five exchanges: moments, centroids, and three rounds of sums. Both sites of a run would have had to sum over
the same pairs, which needs a further release of each pair's cluster. The moments of 50 runs take 10 MB for each site.

The second plan replaces every meta-cell by the mean of its population, of which a dataset has at most 64. A site then
sends 9 KB for each run, once, and the shard does everything else. The pairs enter as the population at each end.

| `mibi_dcis`, 4 + 4 sites, no floor; NumPy prototypes | Purity | Modality mixing | Label transfer |
|---|---|---|---|
| One run | 0.882 | 0.73 | |
| Procrustes on meta-cells | 0.903 | 0.50 | 0.921 |
| The same with shifts | 0.903 | 0.66 | 0.922 |
| Procrustes on populations | 0.901 | 0.48 | 0.918 |
| **The same with shifts** | 0.902 | 0.63 | 0.922 |
| With up to 256 new groups instead | 0.901 | 0.66 | 0.921 |
| With six shifts instead of three | 0.904 | 0.66 | 0.923 |
| With six shifts and 64 clusters | 0.902 | 0.68 | 0.922 |

The guess was that 128 points are too few for a rotation in 32 dimensions. They cost 0.002 in purity. Finer groups would be a
new disclosure that depends on the version. Six shifts lost 0.014 in purity in a blood split, so there are three.

The prototypes started from the leading eigenvectors of a matrix with 32 rows for each run, which is too large for 2,500 runs.
The product starts from one run and adds those that share a dataset. It reaches 0.907, 0.64 and 0.928.

A first rule against traces of a lineage refused 8 of this split's 16 runs, and the label transfer among the six remaining sites fell to
0.887. With the narrower rule, seven sites remain and reach 0.896, 0.64 and 0.908.

## Updates

A site sends the positions that its populations had in the last succeeded version, if its dataset is unchanged, and the shard
adds the rotation that fits them best. The header names that version, so the result does not depend on timing. When one of four
RNA sites joins, the others' populations move by 0.05 to 0.14, on a sphere of radius 1.

## Sweeps

The alignment takes 7 ms for each run, mostly in its eight sweeps, which is 18 s for 2,500 runs. With four sweeps, the modality mixing of
the two breast studies fell from 0.530 to 0.512, and with two to 0.504; six other splits changed by at most 0.011 in any figure but the axes' shift. So there are still eight.

## The figures of release 0.5.0

They are from `make accuracy ARGS=atlas`, for the shared meta-cells of the sites that have a succeeded run. Labels are transferred by 5 neighbours at the other sites of the same modality.

| Split | Purity in one run | Purity | Modality mixing | Label transfer | `axis_shift` when a site joins |
|---|---|---|---|---|---|
| `mibi_dcis`, 7 of 8 sites | 0.886 | 0.897 | 0.65 | 0.915 | 0.17 |
| `mibi_dcis` under the default policy, 4 + 3 sites | 0.872 | 0.875 | 0.71 | 0.895 | 0.14 |
| Five further tumour splits under that policy | 0.86 to 0.90 | 0.89 to 0.91 | 0.64 to 0.70 | 0.90 to 0.93 | 0.05 to 0.15 |
| Two breast studies, 8 of 9 sites | 0.908 | 0.921 | 0.53 | 0.910 | 0.13 |
| Eight blood splits, 3 + 4 sites | 0.70 to 0.81 | 0.71 to 0.81 | 0.85 to 0.97 | 0.72 to 0.80 | 0.06 to 0.07 |
| Two spleen splits, 3 + 3 sites | 0.84 | 0.83 and 0.85 | 0.74 and 0.77 | 0.84 and 0.85 | 0.08 and 0.11 |
| `cytof_blood`, 1 + 4 sites | 0.884 | 0.789 | 1.41 | 0.834 | 0.05 |

Single cells mix less well than meta-cells, as they do in one run.
