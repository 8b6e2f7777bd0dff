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
