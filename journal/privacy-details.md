# Disclosure in detail

[Privacy](../docs/privacy.md) is written for a steward. These are the exact rules, their reasons and the secondary measurements behind it. The measurements precede
[the noise of the set of donors](cohort-noise.md).

## What leaves a site

The site's outbox passes everything through one function, in `site/governance/egress.py`. It checks the policy and the
declared schema of the message, and writes the audit entry first. `message_rules.py` beside it has a row for each type of
message, with its policy keys; a type without one is refused. `fedmatch site dry-run` lists every array.

| Kind | Content | Readable by |
|---|---|---|
| `catalog` | Each published dataset's name, keyed digest, numbers of shared cells (rounded down to two digits) and meta-cells, lineages, floors, allowed linkable features and the policy's `released_labels`; the names of the listed researchers | Servers, and the researchers whom the policy lists for the dataset |
| `summary` | Pooled and smoothed linked features and latent scores of shared meta-cells, and totals for each link, component and pair of components. For each population, which is one of up to 64 clusters of them: its share, mean linked features and direction. The lineages that each meta-cell's population permits, and the number of meta-cells of each lineage. With a filter, which meta-cells it selects, and their number in each lineage | The server and shards, in memory. The partner gets the scores of paired meta-cells, and the last round's values of matched meta-cells and supported populations |
| `scores` | The lineages of the shared meta-cells and which declared or detected ones are doubtful or wholly local, then latent scores of paired meta-cells | The server, in memory, and the partner. If the partner refuses a run that this site allows, only the server gets the lineages |
| `labels`, `genes` | A label, or pooled means, for each pair, and each gene's quality, on a signed request | Only the partner, which stores them |
| `gene_profiles`, `marker_profiles` | For each population with a pair: its number of pairs, their mean direction, and its profile of each allowed feature, with that feature's name and quality | Only the partner, which stores them |
| `alignment` | For an atlas: each population's share, mean scores and position in the last version, and the populations of up to 1,024 pairs of each run | A server and a shard, in memory. Every site of the atlas, partner or not, stores 32 averages of positions; one can be of a single population |
| `populations`, `profiles`, `metacells` | Each population's position, share, label and requested means; the same with all allowed features; or each shared meta-cell's position, label, population and requested means | Only the atlas's researcher |
| Run records | The request, each round's version and totals, each lineage's share, each population's share, support and three highest links, the doubtful lineages, the numbers of selected and unmatched meta-cells, which populations a filter selects, the outcome, the kind of each delivered release, and notices of withdrawals | Servers, which store them, and the researchers whom both sites list |

Lineage calls are computed from the pooled means of shared meta-cells, after caps and noise. Like the
latent scores, they also read features that the policy does not make linkable; the means of such genes are not stored.

Rows are sent in an order that is derived from a secret of the dataset; a position in that order is a slot. Servers and
shards never store or log a slot. No latent score leaves before round 0 has passed its verdict,
unless the site's policy has `accept_inconclusive = true` and the researcher passes `--accept-inconclusive`.
Loadings, feature covariances, coordinates and exports stay at the site; only the loadings' dot products with each other
leave. Error messages that leave hold no cell name, index, value or path.

## Mixed lineages

With `mix_lineages` in the policy, the cells of a lineage that differ between donors, such as their tumours, are
mixed under the same floors. This leaves in addition:

- **The mean profile of three or more patients' tumours**, and the states within them. No patient has over 40% of the
  cells. Someone who knows all but one of the tumours can estimate the last.
- **The clones of two patients**, if a third donor has unmixable cells of the same lineage, such as normal epithelium. Preparation
  reads no labels, so it cannot tell them apart. Of three pairs of real carcinomas, one had 30% of its cells shared. Of a single
  real carcinoma, under 1% was.
- **That a withdrawn donor had many such cells**, if the number of mixed meta-cells falls or the lineage becomes local.

With or without mixing, partners and researchers learn which *declared* lineages stay local as a whole, and so that the dataset has
them but few donors have similar cells. The servers and shards learn whether any lineage is mixed. Both facts depend on the local cells.

## Releases

**Genes.** A mean over ten cells of which one expresses a gene is that cell's value divided by ten. Neighbouring
meta-cells are therefore pooled until their contributors meet the floors; where they cannot, the gene reads as absent.
Where its background is not 0, a release also subtracts the cells' mean deficit below it, pooled under the same floors, caps
and noise.
The pools are disjoint and depend only on the dataset and the gene. A link and a release read the same pool means, so
repeating a request, or changing its other genes, gives no second value. The wildcard in `linkable_features` covers only genes that
may be released. A gene that is listed there, or allowed by `"built-in"`, leaves as a link even if it may not be released.

**The quality of a gene.** Each released gene comes with two values, which depend only on the dataset's shared cells and the gene.
A gene that would be constant over the pairs is sent as NaN with both at 0, so a wholly suppressed gene, one that no cell expresses and one that the source lacks have the same bytes.

| Array | Content | It newly shows |
|---|---|---|
| `predictabilities` | In tenths: the standard deviation of the populations' pool means over that of the capped values in the valid pools | The gene's variance between cells, roughly. It has no noise of its own; its change at a withdrawal correlates with the donor's profile at r = 0.05 |
| `is_suppressed` | One bit: the pool means keep under a third of the signal of all shared cells, or that total misses the limit on one donor's share | That a gene with a valid pool has much further signal, in scattered cells or in few donors; not which of the two, nor where |

**Profiles** are averages of the same pool means over the dataset's fixed populations, times a factor, so they give no value that a link, a release of genes
or an atlas's map could be subtracted from. A feature that is absent, forbidden, withheld or constant is omitted alike. What is new is their number: whoever
knows a patient's profile could tell from thousands of genes whether that patient is among eight simulated donors (AUROC 1.00 in a prototype, against 0.88 for
100 genes). Marker profiles also name markers that no run has linked.

**Transformed genes.** A release centres z-scores again on its pool means, because the source's centre includes the
suppressed cells. Under a donor floor, links and releases lack the offsets that a batch correction has added to each donor's zero
counts, which would count as contributors. A gene without a valid pool is then constant. That fails if the correction varies
within donors, so signed or dense values need the steward's declaration that they are uncorrected.

**Labels.** A meta-cell gets the most frequent value among its voting cells. If the cells with that value miss the floors,
both among the voters and among all cells, the vote takes in one neighbouring meta-cell after another. Missing values vote too. Neighbours cannot impose a label if
another value is over three times as frequent in the meta-cell itself. Only the winner leaves, without a
count or share, so a rare value does not show.

**Columns that describe donors**, such as a diagnosis or a record number, are refused under any name and donor floor,
if the dataset has a donor column. The site counts the shared cells by donor and value, and refuses the column if:

- the donor explains more than half of the values' Gini impurity (Goodman and Kruskal's tau), with or without the missing
  values;
- the donor explains over 3% of it, and more than the meta-cell does. Wrong values lower both alike;
- most cells have a value that, against some other value, the donor explains by over 10%, and 1.5 times as well as the
  meta-cell, as in a diagnosis that is joined to the cell type;
- the donor explains over half of the choice between any two values, and 1.5 times as well as the meta-cell; or
- two to eight values that meet the floors have no donor in common, and together cover 90% of the donors.

Within a mixed lineage, the comparisons with the meta-cell ignore a value of which one donor has over 90% there, such as normal epithelium.

A clustering of tumour cells looks the same, so the steward can list a column in `cell_columns`, which skips these tests. Its
labels still need the floors, but they can show which donors a meta-cell has. The donor column itself is always refused.

**Edited labels.** A column can be added to the source or corrected at any time. Only 80% of the cells vote, and
a winner needs 3 of their votes. A secret of the dataset and the column's content select them. Any edit therefore changes close
votes everywhere; renaming the column or its values changes none. After edits of single cells of a random column of
`mibi_breast`, 52 of 153,194 changed labels are at the edit, and chance gives 38 (`experiments/label_edits.py`).

**Filters.** A filter on types or on a region needs the column in `released_labels`, and the same rules apply. The
partner learns which meta-cells have one of the named labels, which a label transfer also reveals. The server and shards
also get a digest of the selected cells, keyed with the dataset's secret.
Each named value must meet the floors: as a
meta-cell's label, or over the whole dataset.

**Refusals.** An absent column or value, one below the floors and one that describes donors all get the same message.
The audit log records it with the kind `refusal`. For a filter that was accepted before, the researcher also learns if an
edit has changed its cells.

**Encryption.** For each delivery the receiver signs a new X25519 key. The sender encrypts to it with HPKE (RFC 9180;
X25519, HKDF-SHA256, AES-256-GCM) and signs the ciphertext. Both signatures need a current certificate of the run's
other site, and cover the request, which names the run and its final version. A server can therefore delay or drop a
release, but cannot read, change or forge it, or replay its ciphertext in this run or another one. Certificates only
sign, so a renewal needs no further step.

A pending release reports no progress, which would show the size of the source and so the number of local cells. Its
duration still depends on that size.

The sender accepts a request only from the run's researcher, with a current certificate. It refuses labels while the
source has an edit that has not been imported.

## Atlases

A population is a fixed set of shared meta-cells, so its row meets their floors and has their noise. A gene that the floors
withhold is NaN, like an absent one. `test_atlas.py` and `test_profiles.py` in `tests/privacy` plant a clone, and follow the tables through added and
withdrawn donors.

With `atlas_metacells`, the researcher gets what a partner can get: each shared meta-cell's label and pool means, and a position that determines
its components up to a linear map. The rows are sorted by what leaves, and have no cell count. With `atlas_profiles`, the researcher gets
the profiles of all allowed features.

### Level factors

Under a donor floor, every mean in a profile or a map is multiplied by a factor that the site's secret, the set of donors and the feature select. Its logarithm
is uniform within 1.5 times the largest donor's weight, which is rounded up to a power of `sqrt(2)` and counts as at most a quarter. The factor is
therefore between 0.69 and 1.46, and ratios within a feature are exact. Whoever also has a feature's link, or its release by name,
can remove the factor, and learns that rounded weight.

## Limits

- **Servers and shards are trusted with meta-cell data.** TLS ends at the server, which could keep the rounds' arrays,
  and a site relies on it for their origin. Only labels, genes, profiles and populations are encrypted to their recipient. The server sees a release's
  size and the requested column or genes, and it enforces who may read catalogs and reports.
- **Whoever holds the CA's key** can issue a certificate in a site's name. Keep it apart from the servers.
- **Slots are pseudonyms.** One round's scores determine the components of the meta-cells in it, up to a linear map.
  Rows can be linked across rounds and runs by their values, and about 40 runs with default samples cover all 60,000
  meta-cells of a dataset. One run with `--sample-size all` does too, and every final round gives the server the
  direction of each. Treat the whole table of shared meta-cells as disclosed to the servers and to a partner.
- **Components of over 256 features are not pooled feature by feature.** They average all of a meta-cell's cells, so one
  extreme cell can show as an outlying meta-cell. Preparation describes the pools.
- **Local cells have a small indirect influence.** The scales, the components and the graph are computed again without
  them, but they still enter the donor offsets and the first grouping of the other cells. In a large dataset, up to 5 of the 150,000 or fewer
  cells that set the scales and the axes can be local: as many as one donor may have in a shared meta-cell of 10.
- **In a sampled dataset of which over half stays local,** there are fewer meta-cells than requested. With the
  catalog's number of shared cells, that shows about how many cells are local.
- **A homogeneous group describes its members.** A label says that it is the most frequent one in its group, and its
  name, or a filter that is accepted, shows that the dataset contains it. An absent gene shows that few cells express it.
- **Someone who knows all but one of a group's cells or donors** can work out the last one, or tell how it tipped a vote.
- **A column that barely describes donors can pass.** Of 60 random attributes of the donors of three real files, all are
  refused if 30% of the cells have a wrong value, 59 if 40% do, and none if 45% do (`experiments/noisy_attributes.py`).
  Joined to the cell type, they pass at 40%, and with a donor floor of 1 they can at 10%.
  Joined to a type with under half of the cells, they can pass at 10% too. A value that all cells share passes
  too. List in `released_labels` only columns that describe cells.
- **Batch-corrected genes can defeat the contributor floor** if the correction differs within a donor. Prepare uncorrected
  values. The unit of z-scores also depends on the suppressed and local cells.
- **Datasets of 0.3.0 had weaker floors:** one donor dominates about 0.2% of their pools, and up to 5% of a population of two
  donors was shared. They start no run, and release no further genes and nothing for an atlas's axes or map.
- **Large or repeated edits can show:** relabelling one donor's whole cell type does, as do edits that break ties in over 4% of the
  meta-cells: a third of the changed labels are then at an edit. The labels of many edited
  copies of a column can be averaged.
- **An added or withdrawn donor is not hidden completely.** Two datasets that differ by one donor show its approximate
  number of shared cells, its composition (r = 0.48 to 0.99 from the populations' shares) and the genes in which it is extreme (AUC 1.0).
  Large datasets also show its profile in the genes' variances (r = 0.65 at 160,000 cells, and rising with size). These
  figures are from a prototype of the noise.
- **The noise needs stable names.** Another donor id or feature name, or another site with the same patients, gives an
  independent draw, and draws can be averaged. Other cells or options can also select another draw for some features.
  With a donor floor of 1 there is no noise, and datasets can be subtracted.
- **The caps hide a few bright cells.** Among 30 for one gene, up to half of the isolated ones could be located in the prototype.
