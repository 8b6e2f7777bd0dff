# The rules of algorithm version 5

[Method](../docs/method.md) describes what each step does. This entry records the exact rules and limits that were chosen for
release 0.5.0. Their measurements are in [the choice of the defaults](method-tuning.md), [lineage calls](method-lineages.md),
[traces of a lineage](lineage-traces.md), [support](method-support.md), [types and regions](filter-kinds.md) and
[the precision of the arrays](wire-precision.md).

## Populations and links

Each site clusters its shared meta-cells into at most 64 **populations**, by Ward's method and, above 1,500 meta-cells,
k-means. [Local](../docs/preparation.md#donor-floor) meta-cells form populations of their own, which never leave. An export has
each cell's population in `match_population`.

- **Denoising.** Preparation clips each feature at its few most extreme meta-cells, and mixes it with its mean on the
  15-neighbour graph and with its ridge regression on the principal components. The genes of one marker are summed.
- **Calibration.** A link is 0 in the population with the least of it. In the one with the most it is near 1, or less if
  that range is small against the variation of single cells. Unlike a mean, neither end depends on the populations' sizes.
- **Signature.** A population's calibrated links, plus their levels relative to each other. The second part shows a marker
  that all populations of a site have. It assumes that the markers have roughly comparable units, or were scaled on a
  dataset of several lineages.
- **Masses** grow with statistical leverage, so that rare populations weigh more than their share.

## Lineages

Sites [declare](../docs/lineages.md) their lineages. Preparation calls each population's from the model-written tables in
`lineages/tables.py`, and stores bit masks. The evidence for a lineage is a **ratio**: the level of its own features over
that of features that it cannot express.

| | Protein | RNA |
|---|---|---|
| Own level | Its highest defining marker, relative to that marker's maximum and to the panel | The three highest genes of its best program. The unit of a z-scored gene is estimated from the value of its zero count |
| Foreign level | The highest marker that it lacks and another declared lineage has | The highest other lineage |
| Detected if | It is the largest lineage, or its ratio exceeds what spillover from that one explains | Any population has a ratio of 1.5 |

A population chooses among the declared lineages, or else the detected ones; with no ratio of 1.2 it is *unknown*. A
uniformly bright marker is ignored if the others contradict it. A dataset loses a declared lineage that it has features
for but no shared population of. In RNA, an epithelial one needs 0.4 of the best ratio, because ambient transcripts imitate it.
An epithelial ratio under 4 is ignored in a population whose cells detect under half as many genes as those of other lineages.
The plasma program loses the level of the pDC program, because pDCs express both.
If over 90% of a dataset's protein or 30% of its RNA meta-cells are unknown, its calls are not used. Populations whose
epithelial ratio is ignored do not count as unknown here.

An undeclared protein dataset is called again without the background that all its markers have, and a lineage is then also
detected if 2% of the meta-cells reach the 0.6th power of the dataset's contrast, the 90th percentile of their best ratios.
Below a contrast of 5.5 these calls count; above it, both calls must detect a lineage.

| A declared dataset's lineage is | If |
|---|---|
| Unconfirmed | None of its populations has 0.55 of the dataset's best ratio (with under 5% of the meta-cells, 0.7 for protein and 0.75 for RNA), and it is not detected with a ratio of 4 (3.5 for RNA). From 5% of the protein meta-cells on, a ratio of 3 also confirms it if two defining markers have a level of 0.5. From 3.5% of the RNA meta-cells on, a ratio of 1.5 confirms any but the epithelial one |
| Omitted | It is detected but not declared, and 25% of the meta-cells rule out every declared lineage. For lineages that would be confirmed without that last rule, 10% suffice. An RNA population that expresses MPO, ELANE and AZU1 does not rule out `progenitor` |
| Covered | A population has a ratio of 1.5 for it, at most 25% of the meta-cells are unknown, and the features identify nearly all its cells. A panel needs a pan marker that varies between populations, such as CD3, CD20 or pan-cytokeratin; stromal cells have none. Myeloid cells are never covered |

A population is *distinct* if it permits one lineage, with a ratio of 4 (3.5 for RNA) or 0.55 of the dataset's best. In RNA, 1.5 suffices
for a lineage with 3.5% of the meta-cells, except the epithelial one. Datasets of releases up to 0.4.0 count every ratio of 1.5.

The sites exchange their lineages in round 0. A meta-cell is *unshared* if none of its likely lineages is common, or if one
of them is a declared lineage that the partner lacks; for an unknown meta-cell, that is any lineage that is not covered. If 10%
are, so is any other without a ratio of 1.5 for a common lineage, and any protein meta-cell whose own mean gives a lineage that the
partner lacks half of its best ratio. Datasets of releases up to 0.4.0 do not store those *admixed* lineages.

If both datasets are declared, the run leaves out the unshared meta-cells, and computes the masses and the calibration
without them. Any other run leaves out only the local ones. It reports the shared ones to the [verdict](../docs/method.md#verdict), and
permits them every lineage. If both datasets have usable calls, declared or not:

1. The lineages that a meta-cell permits make up a quarter of the early dot products, and bias each cell's choice.
   Here and in rule 2, an unknown partner has only the lineages that the tables can miss: `myeloid`, `stromal`, and those of
   the dataset that no population shows. A cell that permits every lineage may choose any partner.
2. A protein cell stays unmatched if its own markers rule out its partner's lineages. In an undeclared dataset, this
   applies only if epithelial or stromal cells are detected, which indicates an image. These calls never leave, so
   the means of all populations calibrate them, without noise.

## Rounds

A run has 9 rounds. Rounds 0 to 7 match samples and only fit the model. Round 8 matches every shared meta-cell.

| Round | Exchange between the sites | Summary for the lead shard | The lead computes |
|---|---|---|---|
| 0 | The lineages | Links, masses and lineages of a sample; shares and links of the populations | Link test, assignment |
| 1 | Scores | Links, scores, masses and lineages of a sample | Assignment, link agreement, alignment of the scores |
| 2 to 7 | None | The same | The same |
| 8 | None | Direction, compactness, lineages and population of all meta-cells; the populations | Support, one-to-one assignment |

`method/schema.py` declares every array that a site may send. Links have 8 bits in round 0. Later links and scores
have 4 bits, directions have 2, and each row has a byte for its scale. A direction is sent as its difference from that of its population, in the 24
leading components.

### Sample

Each site works on its first `4 * sample_size` slots (`--sample-size`, 4,000 by default) and draws a new systematic
sample from them in each round. The sample has half of `sample_size` in rounds 0 to 3 and three quarters in rounds 4 and 5,
but is not reduced below 2,000. A site with at most `sample_size` meta-cells sends all of them in every round, as does
`--sample-size all`. After round 0, links are standardised on the previous round's pairs, whose composition is the same at
both sites.

### Early assignment

A row's vector joins its link vector with its unit embedding. The links are the whole dot product in round 0, and their
share then falls from about three quarters to about two fifths. A link's weight grows with its *agreement*, its
correlation over the previous round's pairs. At most the best 128 links are used.

The lead copies rows in proportion to their masses, to equally many copies on both sides, and adds seeded jitter. Each
further copy of a row costs slightly more, so a population can be many times larger at one site, or have no pair. A pair
must be about as similar as the best partners of its two rows. The copies are matched in interleaved batches of at most
1,024, each with its own certificate. The paired meta-cells are the round's pivots.

### PLS

Each site centres the components of its pivots and whitens them, with a ridge.

1. A summary holds the sample's 32 scores under the site's loadings, and the *penalty*: the 32 by 32 matrix that the
   ridge adds to their covariance.
2. The lead whitens both sites' scores on the new pairs, and aligns them by the singular value decomposition of their
   covariance. The assignment brings each site its partner's aligned scores for those pairs.
3. Each site fits orthonormal loadings to them.

No score leaves before round 0 has passed its verdict, so round 1 begins with an exchange of the pivots' leading
components, which the sites align themselves.

Each component is scaled to unit variance and weighted by its signal-to-noise ratio, which follows from its correlation.
Loadings and feature covariances never leave a site.

## Support

A population's **support**, from 0 to 1, is the evidence that the partner has such cells. It is the first of these terms
minus the other two.

| Term | Measures | Detects |
|---|---|---|
| Similarity | The agreement of its signature with those of the partners that it chooses, relative to the run's good populations, averaged over similar populations | A lineage that the partner lacks |
| Lineage deficit | How much rarer its lineage is at the partner. Omitted if the run uses declared lineages | A large lineage that is matched to a few stray cells |
| Subtype deficit | How much rarer the population is at the partner, if the compositions agree elsewhere. Beyond its limit, the same deficit of the signatures counts if it is larger. Omitted if a dataset has a mixed lineage, whose subtypes are averaged | A missing subtype beside a shared one |

| Support | Result |
|---|---|
| Under 0.13 | Its cells stay unmatched, and the partner's cells cannot choose it |
| Under about 0.37, or less if the two compositions agree closely | Matched, but doubtful |
| Above | Matched |

In a declared run, the signatures omit each link that is constant at a site, as a gene is that its floors withhold.

A site judges its local populations itself, by similarity alone. The [report](../docs/report.md) lists every shared population.

## Filters

A [filter](../docs/results.md#filters) changes no early round: the model is fitted on the whole datasets. In the last round,
only selected meta-cells are paired. A cell stays unmatched if it is not selected, or if the partner's filter does not keep the
counterpart of its population. The names of the values never matter. Prefer a filter to a file that holds only some
lineages, which loses the contrast that calibrates the links.

| The filter selects | It keeps a population if |
|---|---|
| Cell types | It selects the population's meta-cells at over half of its typical rate |
| A region | It selects over 0.15 of the dataset's rate both of the similar populations' meta-cells and of those that are called unambiguously as one of its permitted lineages |

A meta-cell is selected only if a listed value is its most frequent one, so a region with a tenth of a lineage's cells may
select none of its meta-cells. That lineage then stays unmatched at both sites.

Spillover makes cells of the selected type resemble another, whose counterpart the partner's filter may exclude. If a fifth
of the cells that a filter on types selects are in matched populations, a site therefore regresses "selected and matched" on its cells' components,
with 0 for the unselected cells and 1 for the matched ones. It also matches the selected cells of any other population if
they score above 0.7, or if they score 0.15 above its unselected cells and the filter rejects most cells of that lineage.
The score must also exceed half of the selected share of the population, since a mostly selected one can be a second listed type.

## Final assignment and cells

Round 8 pairs meta-cells one to one on the first 16 components. Pair ids descend by similarity, and the first 70% are
pivot pairs. Each site receives its partner's vector, population and *compactness* for each pair. That is
`sqrt(s / (s + v))`, with the meta-cell's squared length `s` and the variance `v` of its cells in the embedding, so it is
lower if they are of mixed types. `v` is estimated from one [stored variance](../docs/preparation.md#stored-format) for each
meta-cell.

A cell's embedding is its own scores plus a part of its meta-cell's. For its choice, the site reads the cell's difference
from its meta-cell in 4 bits for each of the first 48 components, and uses the first 24 dimensions; the exported `X_match`
has full precision and all 32. The cell's length in those dimensions is an estimate.

Every cell makes its own choice among the 11 candidates of its *group*: up to 16 consecutive meta-cells of one population,
and a single one in a dataset of under 7,500. The candidates are the pairs that come closest to the best for any of those
meta-cells, out of 40 around them on the graph and the 8 most suitable of up to 192 exemplars, which cover the partner's
cells. The choice adds up:

- the cell's cosine with the partner's meta-cell, reduced if that is not compact;
- the similarity of the two populations' links;
- its group's vote for the partner's lineage. The vote takes the partner's composition as a prior, the more so the
  noisier the site is. It does not separate subtypes, whose shares differ most between cohorts.

| Result | Meaning |
|---|---|
| `match_status` = `pivot` | The cell chose its own meta-cell's pair, which is a pivot pair |
| `match_status` = `propagated` | The cell chose another pair |
| `match_status` = `unmatched` | Its [lineage](../docs/lineages.md#unmatched-cells) or a filter excludes it, its population has no support, it has no nonzero value, or its best candidate is not similar |
| `match_score` | The estimated probability that most of the partner meta-cell has the cell's type |

A cell is similar to the *partner's* meta-cell of its pair. Cells at the two sites that have the same pair id need not
be similar to each other, and many pairs are chosen by no cell; use `pair_metacells` or a [release](../docs/results.md).

`match_score` is a logistic function of the cell's similarity to its partner, the agreement of that partner with those of
the neighbouring meta-cells, the similarity of the populations' links, and the support. Its coefficients were fitted on
labelled data with 4 to 24 types, so it is too high for finer types and too low for coarser ones. It has 256
levels from 0.007 to 0.95, at most 0.008 apart.

## Verdict

A run that fails its verdict ends as `failed` with the reason, and has no matching to export.

| Finding | Round | Outcome |
|---|---|---|
| Declared: fewer than 20 meta-cells of a site are of a common lineage | 0 | Failed |
| Declared: a site has a lineage that the partner lacks, but no usable calls | 0 | Inconclusive |
| A site declares a lineage that the partner lacks, but has no features for it, or no pan marker if the lineage has one | 0 | Inconclusive |
| A declaration omits a lineage | 0 | Inconclusive |
| 25% of a site's meta-cells are of lineages that are unconfirmed at the partner, and have under 0.6 of that share there | 0 | Inconclusive |
| Not declared: a site has no usable calls, or over 35% of its meta-cells are unknown | 0 | Inconclusive. If a dataset declares `none` or has no feature of any lineage, it succeeds with that warning |
| Not declared: at least 10% of a site's meta-cells are unknown | 8 | Succeeds with a warning |
| Not declared: at least 10% of a site's meta-cells are unshared, or of a lineage that is 12 times rarer at the partner | 0 | Inconclusive |
| 30% of a site's meta-cells are of lineages whose distinct meta-cells are 12 times rarer at the partner, and whose calls have under 0.43 of that share. The lymphocytes of a declared image are exempt | 0 | Inconclusive |
| Declared: 30% of an image's meta-cells are lymphocytes of lineages that the partner lacks | 0 | Inconclusive |
| The link test's p-value is above 0.0075 | 0 | Inconclusive |
| The links' structure is under 3.6, or under 5 if the lineages cannot be checked | 0 | Inconclusive |
| Over 35% of a site's selected meta-cells are matched with doubtful support | 8 | Inconclusive |
| At both sites, most meta-cells of the same two lineages choose partners that rule those out | 8 | Inconclusive |
| No pair is left | Any | Failed |

An inconclusive run fails too. With `--accept-inconclusive` it succeeds, and its status, report and exports carry the
reason as a warning.

The **link test** couples the two sites' populations and weights the links four times over, for the given pairing of
markers and genes and for up to 1,999 random ones. The p-value is the share of pairings that fit as well, which is also the
chance that unrelated links pass. A clear result stops after 199 pairings, with p = 0.005. The test uses at most 48 links,
and does not depend on the seed. With fewer than about ten
links, even correct ones often cannot stand out.

Repeated links agree with each other whether they are right or wrong, so the test averages those that share a marker or
their genes. It also averages those that correlate by 0.8 over the populations of both sites, and by 0.7 while over 14
remain. Wrong links that give all markers of one lineage the genes of another are not unrelated and would pass.
[The built-in table](../docs/input.md#links) refuses them, and round 8 compares the matching with the lineage calls.

A marker and its gene have similar ranges even in data without cell types. The links' **structure** is therefore their
margin, in weighted standard scores, over a second null, in which each link's values are shuffled among one site's populations.

The verdict does not detect errors in single populations.

## Round metrics

`RoundReport.metrics` maps each key to a tuple of floats. In an early round, `pair_count` and `pivot_count` are both the
smaller of the two sites' numbers of pivots.

| Key | Rounds | Values |
|---|---|---|
| `metacell_counts` | All | Rows in the protein and RNA summaries |
| `certified_gap` | All | The mean duality gap of the assignment, or of an early round's batches |
| `mean_correlation` | All | Mean similarity of the pairs |
| `mean_link_agreement` | 0 to 7 | Mean correlation of the links over the pairs; it levels off as the run converges |
| `canonical_correlations` | From 1 | One for each component, over the previous round's pairs |
| `link_agreement` | Last | Each link's correlation over the last early round's pairs, in the spec's order. It is not held out, so a useless link scores above 0 |
| `verdict` | 0 and last | The link test's statistic in standard deviations, its median under shuffling, and the value required |
| `verdict_p_value` | 0 and last | The p-value, and the largest that passes |
| `verdict_structure` | 0 and last | The links' structure |
| `SIDE_lineages` | 0 and last | The bit mask of the dataset's lineages, whether they are declared, and whether its calls are usable |
| `SIDE_lineage_shares`, `_unshared`, `_distinct` | 0 and last | For each lineage and for unknown: its share of the shared meta-cells, the unshared part, and the distinct part of the rest |
| `SIDE_lineage_unshared_selection` | 0 and last | The unshared part among the meta-cells that the site's filter selects |
| `SIDE_lineage_local`, `_exemption` | 0 and last | The bit mask of the lineages that the donor floor keeps local; whether the tables do not apply to the dataset |
| `SIDE_lineage_doubts` | 0 and last | The bit masks of the lineages without features that the partner lacks, of the unconfirmed ones, and of the omitted ones |
| `SIDE_unmatched_counts` | 8 | The selected meta-cells, those without support, and those whose counterpart the partner's filter excludes |
| `is_inconclusive` | 0 | Present if only `--accept-inconclusive` lets the round pass |
| `doubtful_shares` | 8 | The doubtful share of the protein site and of the RNA site |
| `SIDE_population_shares`, `_support`, `_matched`, `_selected`, `_partners` | 8 | One value for each population. `_selected` is 1 if the site's filter selects any of its meta-cells |
| `SIDE_population_links` | 8 | The indices of each population's three highest links |
