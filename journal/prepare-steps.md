# The preparation's steps and constants

[The manual](../docs/preparation.md) says what a preparation does. This entry keeps the exact rules of 0.5.0, which the other
entries on the preparation explain and measure.

## Steps

| Step | What it does |
|---|---|
| Scan | Validates every value, hashes each cell's values, and copies the sample to a temporary file. The *model cells* are those with the smallest hashes, up to 150,000 cells or 48 million non-zero values. The steps up to the averaging take the sample's distinct cells in the order of their hashes |
| Normalise | Applies a size factor and `log1p`, fitted on the model cells. See [Normalisation](#normalisation) |
| Select features | Caps each feature at its tenth largest non-zero value in the model cells. Keeps the 5,000 features with the most variance for their mean, or all of a `scaled` matrix. Drops constant features, and those with fewer than ten such values |
| Project | Standardises, clips at 10 standard deviations and computes up to 50 principal components. With over 64 features, a first fit weights each feature by its ratio of signal to noise. With a donor floor, the axes are fitted on the covariance within donors |
| Correct donors | If donors are known. See [Donor correction](#donor-correction) |
| Denoise | Shrinks the directions in which neighbouring cells differ, then smooths each cell over its 15-neighbour graph, in shards of up to 20,480 cells. Above 81,920 cells, that many are smoothed and grouped into 2,048 landmarks, and every cell moves towards 6 near ones. The 2% that are farthest from those landmarks, among up to 500,000 cells, form further ones, which keeps rare types apart. The result is used only to group cells |
| Partition | Splits the cells by recursive 2-means, then swaps cells between neighbouring meta-cells. Both keep the cell floor and the [donor floor](#donor-floor) |
| Mix lineages | If a region misses the donor floor, calls each region's lineage, and [mixes the lineage or keeps it local](#mixed-and-local-lineages) |
| Fit again | If a lineage is mixed, or more model cells are local than one donor may have in the smallest shared meta-cell (5 by default), repeats the steps from the normalisation to the denoising with a model of the shared cells only, so that a local population shapes no shared value. Cells only swap between shared meta-cells. This adds a third or more to the time. Whenever any cell is local, so become the strays of a local population, and the meta-cells that have enough donors only with distant cells |
| Build the graph | Finds each meta-cell's 15 nearest neighbours: exactly up to 16,384 meta-cells, approximately above |
| Average | Averages the components of each meta-cell, and the linkable features under the [contributor floor](#contributor-floor). With a donor floor, adds [noise](#noise) |
| Assign | Projects, corrects and denoises each cell outside the sample, and gives it a near meta-cell, shared or local. Then sorts all cells by meta-cell on disk |

The number of shared meta-cells is at most `min(metacell_count, distinct non-empty cells / min_metacell_size)`.
`metacell_count` is at most 1,000,000. Every marker is linkable. A gene is linkable if it is in the built-in link table or
in `extra_genes`; that changes no other value of the dataset.

## Normalisation

| Side | Value scale | Normalised value of `x` | Size factor `s`, scaled to a mean of 1 |
|---|---|---|---|
| RNA | `counts`, `intensities` | `log1p(2 x / s)` | The cell's total, with genes down-weighted so that none holds over 2% of the mean total |
| RNA | `log`, `scaled` | `x` | None |
| Protein | Any | `log1p(2.5 y / (m sqrt(s)))` | The sum of `sqrt(y / m)` over the markers |

If the mean nonzero value of linear genes is below 1, `x` is first divided by it.

For a marker, `y` is the linear value above its baseline, the 2nd percentile, and `m` is the mean of `y` without the effect of
the top 0.1%. Logarithmic values are first exponentiated; if every cell has about the same mean, as after CLR, relative to the
cell's lowest marker. A marker's unit, offset and earlier transformation therefore have little effect.

## Contributor floor

A mean over ten cells of which one expresses a gene is that cell's value divided by ten. For each feature, neighbouring
shared meta-cells are therefore joined into disjoint pools, and each gets its pool's mean. The two largest values of a pool
are first lowered to the third largest, so that a bright cell does not show. A pool has to be valid before and after that cap.

| Term | Definition |
|---|---|
| Background | The feature's 5th percentile after normalisation: 0 for sparse counts, and the value of a zero count in scaled data |
| Contributor | A cell with a non-zero value above the background. The excess is its signal |
| Valid pool | It has 3 contributors, from `min_metacell_donors` donors, and no donor gives over 2/3 of the signal (4/5 with a floor of 2). Without a donor floor, no cell gives over 2/3 |

A meta-cell that is valid by itself keeps its own mean, and one that ends in no valid pool gets the background.
A rare lineage can lack a gene that nearly all cells express, so a release subtracts from a nonzero background the cells'
mean deficit below it, which is pooled like a feature. Meta-cells
without a contributor are pooled too, so a pool does not show where its contributors are. The pools depend only on the
dataset and the feature, and releases use the same ones. With up to 256 projected features, the meta-cells' components are
computed from the pooled means as well, because single features could be solved for.

Pooling alone changes the mean accuracy on real data by at most 0.003 ([measurement](prepare-floors.md)).

## Donor floor

With `min_metacell_donors` above 1, a **shared** meta-cell has that many donors, and none of them has over half of its
cells (two thirds with a floor of 2). Only shared meta-cells leave the site, and the catalog counts only them and their
cells. The other cells form **local** meta-cells, which enter no shared mean. They are matched at the site against the
partner's shared meta-cells, and the partner's cells cannot be matched to them.

The cells are split into regions of up to six meta-cells, and each donor's cells are dealt evenly within a region.

| Cells | Result |
|---|---|
| A population of several donors | Shared |
| The surplus of a donor who has the majority in a region | Local |
| An *unmixable* region, which can share under half of the usual part of its cells, such as one patient's tumour | Local, unless its lineage is mixed. It is not merged with other populations |

### Mixed and local lineages

Donor effects that differ by type leave many regions unmixable: 81% of the RNA cells of `mibi_dcis`. Each region therefore
gets a [lineage call](../docs/method.md) from its plain means, which are not stored. The first row that applies decides.

| The cells of a lineage in unmixable regions | Result |
|---|---|
| The policy has [`mix_lineages`](../docs/governance.md); three donors, or the floor if that is higher, each have `min_metacell_size` of them; and mixing shares over 5% of the lineage | The lineage is **mixed** |
| They are over 75% of the lineage, or over 25% of RNA epithelium, whose shared part is normal tissue | The lineage is **local** as a whole, and the partner's cells of it stay unmatched |
| Otherwise | They stay local, and the rest represents the lineage |

Mixing takes only those cells, and only of the donors who have that many. It removes each donor's mean from their
components, and keeps local what a donor has beyond 40% of them. Every split into regions halves each donor's cells, so all regions
have the same shares of donors. The meta-cells swap no cells, and form one cluster of the [noise](#noise). States that
only one patient has are averaged away. Cells without a lineage call, as in a tissue outside the tables, are never mixed.

`site prepare` names each mixed and each local lineage. [Accuracy](../docs/accuracy.md) has the effect, and
[Privacy](../docs/privacy.md) what leaves.

## Donor correction

If donors are known, an offset for each donor is subtracted from the components. The offsets are fitted together with
cluster means, on the clusters that donors share, which limits the influence of a donor's composition. With a donor floor,
denoising also prefers neighbours from other donors, the more so the fewer donors there are. Feature means are not corrected.

The correction also removes real differences between samples, such as a treatment, and it cannot remove an effect that
differs by cell type. `--no-correct-donors` turns it off, unless there is a donor floor.

## Noise

The difference of two datasets' means describes the cells that only one of them has. After a withdrawal, that would be
one donor. With `min_metacell_donors` above 1, the pool means of links and releases therefore carry noise.

1. The shared meta-cells are grouped into 16 clusters, of which each mixed lineage is one.
2. In each cluster, all donors get the same weight `s`, except that none gets over 1.5 times its share of the cells. For each feature, `d` is the donor's
   mean minus the cluster's weighted mean. The means use capped values, and the background outside valid pools.
3. The donor's gain is the sum of `d` over its cells, divided by the sum of their clusters' means above the background. The
   residual `r` is `d` minus the gain times that mean. With `t` for `r` in standard errors, `e = r / (1 + t² / 9)` counts as
   sampling error.
4. `z` is a standard normal value, derived from the [site's secret](../docs/governance.md), the donor id and the
   feature name.
5. The cluster's offset is the sum of `z s (2 (d - e) + 0.75 e) / max(1 - s, 0.5)` over the donors. Sampling errors need
   less noise, because two datasets also cap different cells. Where `s` differs from the donor's weight `S` in the whole dataset, the offset also gets
   `(S - s + 2 z (S / max(1 - S, 0.5) - s / max(1 - s, 0.5)))` times its gain times the cluster's mean above the background, which counts as at most twice the average over its cells.
   Every cluster then has the same mixture of donors, so that the difference of two describes none of them.
   The same product of gain and mean is added once more, times `4 u c S / max(1 - S, 0.5)`. `u` is -1 or 1, derived from the site's secret, the set of donor ids and the
   feature name, and `c` is the largest `S` divided by the root of the sum of all `S²`. Datasets of 0.4.0 lack [this term](cohort-noise.md).
6. Each valid pool's mean gets its cells' average of `offset - d`. That never lowers it below the background.
7. With up to 1,000 shared cells, the noise can halve or double a feature. Its means above the background are then multiplied
   by the power of 1.5 that brings its highest ones nearest to their level without noise.
8. If the error exceeds half of the feature's signal, as root mean squares over the meta-cells, steps 4 to 7 are repeated with every
   donor's next `z`. After 32 draws, the closest one counts.

In a dataset of 0.4.0, `s` is the donor's share of the cells, and there is no term for `S`. A donor has the same sequence of `z` in every dataset of the site, so repeating a preparation gives no new draw to average. With other
cells or options, step 8 can select another one: for 19% of the genes of four real donors, if the meta-cell size changes.
[Privacy](../docs/privacy.md) has what this hides, and [Results](../docs/results.md) the error that it adds.

## Secret and digest

The **secret** is a SHA-256 hash of the feature names and the sorted hashes of the sampled cells. It stays at the site, and keys
the digest and the order in which meta-cells are sent. Releases up to 0.4.0 also stored a **source hash** of the feature names, the cell
names and the non-zero values as float32, in the order of the file.

The **digest** is the dataset's public name: an HMAC, under the secret, of the format version, the manifest's
`description` and thereby the checksum of every stored array. The same content and options give the same digest at any
thread count, on any x86-64 CPU, dense or sparse, and in any file format. With a donor floor it also depends on the site's
secret, unless the site generates a synthetic source itself. Row order, cell names and coordinates
are part of the content, but change no meta-cell. Annotation columns other than the donor column are not part of it.

## Manifest and earlier formats

`fast_checksums` has an XXH3-128 of each array, which readers verify in place of its SHA-256; a dataset from which a donor has been
withdrawn has only that. The manifest's last field, `crc32`, covers all bytes before it. Several names can have one digest, so each
name has its own options and cells. Only the datasets of earlier releases use `source_path` and `interpretation`.

Format version 1 has no donors, hashes, backgrounds or local meta-cells, its means are not pooled, and its secret is its
source hash. Version 2 has no caps, noise or derived arrays, and may have an unused array `is_withheld`. Both still open, for the
exports and releases of their runs.
