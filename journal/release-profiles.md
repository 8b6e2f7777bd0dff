# Profiles of all genes and markers

## Problem

Imputing 5,000 genes took 51 requests and 600 MB, and read the source 102 times. Markers could not be imputed. A new kind of release touched 12 files.

## Kinds

The protocol now carries a kind as a name, which only sites interpret. A kind's module declares its request, its policy keys, its floors and its export, and
everything else reads `releases/kinds.py`. Its policy key is still a typed field in `policy.py`, which a test checks: building the policy from the registry would
raise its import from 0.14 s to 1.3 s, because the kinds import numba.

## The weights

Mean correlation with the measured value, overall / within cell types. The sites have disjoint halves of the cells, 8 random donors and the default floors; two seeds.

| A population's direction, and its weight | Genes, `teaseq` | Genes, `mimitou` | Proteins, `teaseq` | Proteins, `mimitou` |
|---|---|---|---|---|
| Target | 0.275 / 0.060 | 0.325 / 0.095 | 0.575 / 0.220 | 0.800 / 0.400 |
| Genes by name, from pairs and landmarks | 0.271 / 0.057 | 0.325 / 0.088 | 0.569 / 0.213 | 0.788 / 0.373 |
| The receiver's cells of its pairs; their number | 0.270 / 0.058 | 0.326 / 0.095 | 0.570 / 0.219 | 0.790 / 0.388 |
| The receiver's meta-cells of its pairs; the pairs | 0.278 / 0.061 | 0.328 / 0.097 | 0.581 / 0.230 | 0.803 / 0.406 |
| The sender's meta-cells; their number | 0.278 / 0.062 | 0.330 / 0.099 | 0.581 / 0.231 | 0.807 / 0.417 |
| **The sender's meta-cells; the pairs** | 0.278 / 0.061 | 0.329 / 0.099 | 0.581 / 0.230 | 0.806 / 0.415 |

I expected the receiver's cells to win, because they are in the space in which the cosines are taken. Their counts cost most of the difference. A sharpness of 6 gains
up to 0.001 overall for genes and loses 0.004 for the proteins of `mimitou`; 12 loses 0.002 for genes.

The pairs cost 0.001 against the sender's sizes. They are safer: a population that no cell was matched to, such as an absent lineage, has an arbitrary direction
and must get no weight. It need not leave either.

With the method of 0.5.0 and three seeds, a sharpness of 8 left three targets within types at or below their limit. The averaging blurs each population with its neighbours, so one
correction, `2 P - average(P)`, gains more than any sharpness. The error of the three rarest types' means does not rise.

| Sharpness | Genes, `teaseq` | Genes, `mimitou` | Proteins, `teaseq` | Proteins, `mimitou` |
|---|---|---|---|---|
| 8 | 0.278 / 0.062 | 0.328 / 0.095 | 0.582 / 0.231 | 0.803 / 0.411 |
| 6 | 0.279 / 0.063 | 0.328 / 0.097 | 0.581 / 0.231 | 0.800 / 0.415 |
| **6, corrected** | 0.278 / 0.063 | 0.330 / 0.100 | 0.581 / 0.234 | 0.806 / 0.425 |
| 8, corrected | 0.276 / 0.062 | 0.329 / 0.098 | 0.580 / 0.232 | 0.808 / 0.420 |

The benchmark has other site secrets, and gives up to 0.014 less. All variants were chosen on the same two datasets.

## Exact pool means

Floors at the level of a population would take one pass and no pools. But the result minus the average of the pool means, which links and releases by name give, would be
the suppressed cells' signal, at times of one cell. Profiles therefore average the same pool means, and their cost is that of 60,000 meta-cells for each gene.

The target was 30 core-s for 5,000 genes, and is missed. These are CPU times for a million cells on a machine with a load of 50 to 80; all steps keep every byte.

| Step | Effect |
|---|---|
| Before: 200 genes in two passes, with totals for each meta-cell and gene | 27 s, or 680 s for all |
| One pass, transposed through a temporary file | 17 s for 200; the pass is then shared by all genes |
| `build_pools` without reference counts, with transposed 32-bit neighbours and the three largest keys in registers | 14 ms to 5 ms for a gene |
| Unsigned indices, fewer temporaries, and the allocator's thresholds | 15 ms to 12 ms for a gene in all; 96 s for all genes on one thread |
| Sorting a gene's entries into buckets of 256 meta-cells | No gain: 2.4 ms before and after |
| `maxsd` instead of numba's `max` | No gain |
| A cache for each dataset | 1.5 s for every later request |

Of the 96 s, the pools take 31, the totals 14, the caps and means 9, the noise 11, the file 11 and decoding 4. A gene's totals have 4.5 MB, and nearly every entry touches a new cache
line of them, which probably explains why sorting gains nothing. The 300 million pairs of a gene and a meta-cell would each have to take under 70 ns, and now take 230.

## A second attempt at 30 core-s

Three million cells have 1.2 billion non-zero counts, of which the sample has 480 million. One pass over those takes about 6 s: 2.4 to read and decompress the store, and the rest to unpack and
normalise. That would be the roofline of floors for whole populations. Pool means add 300 million pairs of a gene and a meta-cell. Their union-find is sequential and depends on the gene, and
takes 1.1 ms for a gene even without data or floors, and 2.5 ms with them. With the transposition, I estimate 35 s as the limit for the same bytes.

On an idle machine, the old code took 31 s for a third of the genes, or about 70 s for all. The following are milliseconds for a gene on a loaded one. Each step keeps the bytes of 505 profiles.

| Step | Effect |
|---|---|
| One cache line for a meta-cell's totals instead of four arrays; the sums move to the second pass | Totals 3.4 to 1.8 |
| Looking up the cells before the records are cleared, because the lookup evicted them | 1.8 to 1.0 |
| The lower index as the root, which one pass flattens; edges filtered without a branch; reverse edges dropped once | Pools 3.9 to 2.6 |
| Caps, means and noise for each pool instead of each meta-cell; the strata of the noise ordered by length | The rest about 5 to 2.5 |
| Unpacking only the sampled cells | 5.3 s to 1.7 s in all |
| Records only for the meta-cells with a count | No gain: the union-find's branches bind, not its memory |
| Interleaving the independent edges of the first rank | No gain: 2.6 to 2.7 |
| Touching 256 records ahead; huge pages | No gain |

The request now takes 68 core-s on the loaded machine, where the old code's 28 s for a tenth of the genes extrapolate to about 110. The pools take 19, the totals 13, the noise 6, the temporary file 13 and decoding 7.
Entries of four bytes in that file might save 6.

Two designs would reach the target, and I built neither:

- **Floors for whole populations,** with the pool means scaled to agree with them. A link has unscaled means, so preparing again with one more `extra_genes` would give the suppressed cells' signal as a difference.
- **Pools of groups of eight meta-cells** for all genes outside the built-in links, also as links and by name. I estimate 21 s. It discloses less, but lowers the resolution of custom links, of genes by name and of maps of meta-cells.

## Contrasts between types

The target is a median correlation of 0.95 between the imputed and the measured differences of two types. Variants were compared on seeds 0 and 1, and these entries are from seeds 3 to 5.

| | Genes, `teaseq` | Genes, `mimitou` | Proteins, `teaseq` | Proteins, `mimitou` |
|---|---|---|---|---|
| Before, on seeds 0 and 1 | 0.944 | 0.892 | 0.967 | 0.949 |
| **[Smaller level factors](release-levels.md#smaller-factors)** | 0.954 | 0.901 | 0.980 | 0.957 |
| No level factors | 0.965 | 0.911 | 0.988 | 0.968 |
| Exact means, without floors, caps or noise | 0.973 | 0.916 | 0.989 | 0.968 |
| The sender's exact means by the receiver's true labels | 0.976 | 0.961 | 0.995 | 0.994 |
| A sharpness of 10 | 0.955 | 0.905 | 0.979 | 0.960 |
| Three corrections instead of one | 0.953 | 0.905 | 0.971 | 0.956 |

In `mimitou`, privacy costs 0.015 and the matching 0.045, so no expansion reaches the target. The last two rows lose 0.002 to 0.004 in the genes' overall correlation. On the first seeds, projecting the profiles on 8
components lost up to 0.05, and neither a deconvolution with the receiver's cells nor shrinking by `predictability` gained.

### Where the gap in `mimitou` comes from

The target was set on types of at least 130 cells, and the benchmark scores those of at least 30. `mimitou` has 24 clusters of T cells, and the measured means of
the small ones are themselves noisy. On six splits that no setting was chosen on (seeds 6 to 11), the median is 0.911 for the types with 30 cells and 0.958 for those with 130;
in `teaseq`, 0.955 and 0.962. The benchmark keeps its stricter limit, and so keeps its miss.

## Other expansions

`teaseq` missed three targets by at most 0.002 on the benchmark's three splits. The variants below were compared on those, and the entries are from seeds 6 to 11.
The standard error of the first row is 0.001 overall, and 0.001 to 0.007 within types.

| Expansion | Genes, `teaseq` | Genes, `mimitou` | Proteins, `teaseq` | Proteins, `mimitou` |
|---|---|---|---|---|
| Target | 0.275 / 0.060 | 0.325 / 0.095 | 0.575 / 0.220 | 0.800 / 0.400 |
| **Unchanged** | 0.277 / 0.0599 | 0.330 / 0.100 | 0.576 / 0.230 | 0.805 / 0.415 |
| 30% of a ridge regression of the profiles on the directions | 0.276 / 0.058 | 0.330 / 0.101 | 0.576 / 0.229 | 0.809 / 0.425 |
| That regression, plus the average of its residuals | 0.263 / 0.047 | 0.324 / 0.095 | 0.566 / 0.204 | 0.809 / 0.418 |
| The correction from the cells' weights instead of the directions' | 0.276 / 0.060 | 0.330 / 0.100 | 0.576 / 0.230 | 0.805 / 0.415 |
| Each cell averaged with its 15 neighbours | 0.276 / 0.059 | 0.327 / 0.094 | 0.575 / 0.226 | 0.801 / 0.398 |
| The square roots of the pair counts | 0.276 / 0.060 | 0.328 / 0.098 | 0.575 / 0.229 | 0.806 / 0.416 |
| Weights scaled until each population gets its share of the cells | 0.277 / 0.0602 | 0.329 / 0.101 | 0.577 / 0.231 | 0.808 / 0.419 |

The last row would pass the one remaining target, by less than the standard error. It needs 20 passes over a sample of the cells, and a withdrawal would then move
every other cell's values, so it was rejected. The unchanged expansion is at the targets of `teaseq` within the noise of a split. What binds is the data: a regression on the
true pairs reaches only 0.282 / 0.040 for its genes.

## Imputation at full size

Since meta-cells share their candidates, cells choose 28% of the pairs at full size instead of 49%, and imputation had been checked only on small data.
`experiments/full_size_imputation.py` correlates 300 unlinked genes with the measured RNA of 100,000 protein cells. Both sites have a million simulated cells (`--seed 101`),
60,000 meta-cells and a floor of 3 donors. Each entry is one run: overall / within types / the median contrast between types.

| | `balanced` | `shifted` |
|---|---|---|
| Genes by name, release 0.4.0 | 0.256 / 0.027 / 0.967 | 0.243 / 0.024 / 0.951 |
| Genes by name | 0.256 / 0.027 / 0.964 | 0.241 / 0.024 / 0.948 |
| Profiles | 0.261 / 0.027 / 0.961 | 0.246 / 0.024 / 0.952 |

The shared candidates cost at most 0.003. That includes the stronger floors of 0.5.0 and another site secret. `balanced` was run before the last change of the noise.

## A third attempt at 30 core-s

The machine had a load of 50 to 150, at which one kernel's time varies by half, so variants were run alternately on 60 genes. Times are in milliseconds for a gene, and every
step keeps the bytes of 505 profiles.

| Step | Effect |
|---|---|
| 1. The cells' meta-cells and strata in two bytes each, instead of one word of eight | Lookup, totals and first validation 2.4 to 1.8 |
| Also sorting the entries into tiles of 4,096 meta-cells, which are cleared, summed and validated in the cache | 1.7: the sort costs what it saves |
| 2. One store of eight bytes for each entry of the temporary file | 7.9 ns to 5.8 ns for an entry |
| Transposing each block first, or 256 features at a time | No further gain |
| 3. Byte planes joined by shifts | Half of that step, which took 0.9 s in all |
| 4. A population's sums in registers | Not timed alone; the step took 1.0 s in all |
| Validating after the merge, with or without a branch; a constant width of the records | No gain: pools 4.0 before and after |
| A second filter of the edges; a shortcut for pools without a count; more frequent flattening | No gain |
| The later ranks of the graph stored by meta-cell | 3.6 to 4.0 |
| Neighbours in two bytes | 3.6 to 3.3. It is 2% of the request, and a second variant of the slowest kernel to compile |

I expected the records' memory to bind the pools. But for a sparse gene, the union-find without any record took as long. Such a gene needs 50,000 to 59,000 unions, and a dense one
4,000 to 28,000, so the rare genes cost most there.

The four numbered steps should have saved 5 s, and are in `experiments/narrow_pooling.diff`. They were reverted, because the whole request does not show it:

| Core-seconds | Before | After |
|---|---|---|
| The request on an idle Zen 3, alternately, with four threads | 70 and 56 | 71, 59 and 62 |
| The pooling on a Zen 5 with a load of 35 to 55, alternately, with one thread | 61, 53 and 55 | 58, 56 and 68 |
| Half of the genes, both at once on two cores | 31.8, 30.6, 27.0 and 31.7 | 30.3, 31.7, 26.5 and 30.8 |

No run came near the estimated limit of 35; an idle Zen 5 was not measured. In a profile of 67 s, the pools take 17, the totals and the caps 10, the temporary file 10,
decoding and normalising 8, and the noise 6; the rest is spread over many steps. What binds is the contributor floor for each of 300 million pairs of a gene and a meta-cell. Only one of the two
designs above, which change what is disclosed or resolved, would reach 30.

On the idle Zen 3, a repeated request takes 0.2 to 0.3 core-s, all markers 5.6 to 6.8, an h5ad export 3.6 to 4.4 without a gene and 8.4 with 100, and 100 genes by name 12 to 14 (11 MB).

## The expansion and the steps' costs

A population's weight is its number of pairs times `exp(6 * cosine)`, where the cosine is between the cell's `X_match` and the mean direction of those pairs. Each profile is
first raised or lowered by what this average takes from its own population. A gene set's column has the mean `predictability` of its genes, and is `suppressed` if most of them are.
The receiver cannot tell whether the sender lacks a name, or its policy or floors withhold it. An export takes four bytes for each cell and column, and is written in blocks.

## Why there is no p-value

| Simulation without a true difference | Genes with p < 0.05 in a paired test over 8 donors |
|---|---|
| A niche that differs only by spillover from neighbouring cells | 48% |
| A state that changes only proteins | 61% |
| Genes shuffled among the RNA cells | 58% |

These figures are from a prototype on release 0.4.0. Permuting donors gives the same rates, and a second partner repeats the false effects at
r = 0.7 to 0.9.
