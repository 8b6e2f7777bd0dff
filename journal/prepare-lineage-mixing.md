# Mixed and local lineages

## Problem

Every published figure came from `match`, which has no donor floor. Under the default policy, a run of the protein cells of
`mibi_dcis` with its RNA succeeded without a warning and labelled 89% of the carcinoma cells as normal epithelium. With a third of
that RNA, 19% of the cells got a label. The floor kept 85% of the RNA cells local: donor effects differ by type, one offset
for each donor cannot remove them, and so regions hold one or two donors. The few shared cells then attracted the partner's
whole lineage. The simulated donors differed too little for any benchmark to show it.

A first prototype had tried donor-weighted means, a limit on the cells of one pair, larger meta-cells and larger regions.
None raised the shared share above 24%. It then mixed a lineage if unmixable regions held half of it. With swaps between
the mixed meta-cells, one patient's tumour was recovered at r = 0.70, so the splits have to be stratified by donor.

## When to mix

Each option ran on six draws: 97% of each file's cells, and six different thirds of the RNA. A single draw misleads,
because one pair often takes a thousand cells and its label is luck. Entries are the lineage accuracy of the protein cells and
of the RNA cells of `mibi_breast` with all of the RNA, and the worst run's Spearman correlation of the donors' CD4 shares. Labels are model-labelled.

| Mix a lineage if unmixable regions hold | Protein | RNA | Worst CD4 correlation: all RNA, a third |
|---|---|---|---|
| No floor | 0.798 | 0.915 | 0.92, 0.87 |
| Half of it (a quarter of RNA epithelium) | 0.774 | 0.907 | 0.50, 0.47 |
| A quarter | 0.776 | 0.929 | 0.93, 0.72; one run fails |
| A tenth | 0.791 | 0.929 | 0.90, 0.83 |
| **Any part** | 0.791 | 0.929 | 0.90, 0.83 |

The guess was that ordinary meta-cells represent a lineage better as long as they hold half of it. They do not: the
half that is missing is whole subtypes. So there is no such threshold. Mixing has to share over 5% of the lineage, because less
is one clone with a few strays of other donors, which gains nothing and discloses the clone.

## Which donors count

| Option | Result |
|---|---|
| A donor with a third of some unmixable region, so that strays in another's clone never count | One donor has 80% of the T cells, so no other has a third anywhere. T stayed local in all six thirds, and coverage fell from 0.91 to 0.71 |
| The same for counting only, with all their cells mixed | The same loss |
| **A donor with a meta-cell's worth of unmixable cells; only such donors' cells are mixed** | Chosen |

With all but one real carcinoma removed, under 1% of it is shared, in three of three cases. With two left, one of three cases
shares 30%, because the third donor has 611 normal epithelial cells of its own kind. Only labels could tell those apart.

## When to abstain

A lineage that is not mixed stays local as a whole if unmixable regions hold over 75% of it. At 50%, one patient's clone made an
equally large, well shared type of the same lineage local. RNA epithelium has 25%, because its shared part is normal
tissue. Without mixing, the real pairs now label 14% to 16% of the protein cells, give 4% to 5% a wrong lineage, and call no carcinoma
normal. The lineage is also removed from the dataset's list, since a few of its cells remain in regions with another call.

The regions are called among the declared lineages. Calls without the declaration gave the same meta-cells on the real files.

## Labels

Dealing gives a large donor exactly half of a meta-cell, so it often has the majority of the 80% who vote, with every
neighbour too. One pure meta-cell of B cells thus had no label, and it was the partner of 4,100 cells.

| Option | Coverage of `mibi_breast` with a third of the RNA | RNA lineage accuracy, six draws |
|---|---|---|
| The voters must meet the floors | 0.84 | 0.890 |
| Drop the largest donor's surplus of votes | 0.93 | 0.931 |
| **The voters or all cells must meet the floors** | 0.93 | 0.907 |

The second is the most accurate, but releases labels of which one donor has most cells, which lowers the floor.

Mixed meta-cells have equal shares of donors, so the donor predicts one patient's normal epithelium better than the meta-cell
does, and the real type columns were refused as attributes of donors. The prototype left every value that misses the floors
in a mixed lineage out of that test. Of 20 random attributes of the four donors with 30% wrong values, only 10 to 14 were then refused.
Leaving out only values of which one donor has over 90% (or 80%) refuses all 20 and no real column; 70% lets some pass.

## From RNA to protein

With the floor, one protein meta-cell of `mibi_dcis` takes 800 of the RNA T cells. Its cells have the authors' label `TCELL`, which the
harmonised labels leave out. Counted as no label, that is a loss of 0.05 in lineage accuracy; counted as T cells, as `CD3_Cell` of
`mibi_breast` is, there is none. The benchmark counts them as T cells. They are not CD4 or CD8 cells, so the accuracy of the RNA
cells' type stays 0.07 to 0.11 below that without a floor.

## What remains

Over six site secrets, the protein cells of `mibi_breast` lose 0.015 in lineage accuracy with all of the RNA, and 0.013 in coverage
with a third. The noise moves the mean of three secrets by about 0.007, so a limit of 0.02 is often missed: four of six consortia with
new secrets missed it on one of these two pairs, by up to 0.007. The excess is diffuse; its largest part is one donor's T cells among B cells.
Centring only the cells that are shared, and not the surplus, gained nothing and failed three runs. Mixing the
protein site's lineages only from 30% or 50% of unmixable cells on was no better over the six draws (0.778 and 0.782 against 0.791). In the third, the
contributor floor suppresses the genes of one B population, which is then `unknown` and not offered to B cells. Calling it from
plain means would fix that, but would let a value below the floor decide what leaves.

Preparing 400,000 cells of `carcinoma` takes 87 s of CPU time for the RNA instead of 72 s, of which 82% are now shared instead of 1%, and 43 s
for the markers as before. The peak memory is unchanged.

## Withheld genes and the noise

Runs over 15 site secrets, instead of three, showed two faults that means had hidden.

**A withheld gene counted as absent.** One secret failed `mibi_breast` with all of the RNA, and left its tumour unmatched with a third. Its noise
halved the pan-keratin, so the tumour's signature rested on keratin 6, whose gene the floor withholds. A declared run now omits constant links from the
signatures, and that tumour's support rises from 0.09 to over 0.45. Restoring each marker's scale, as for small datasets, still failed that run. Beside the
fix it only narrowed the spread, so the noise is unchanged.

**Noisy means calibrated the calls of noiseless cells.** Those calls stay at the site, so they now use the means of all populations before the noise.
With the scale restored, the deviation of the coverage between runs fell from 0.012 to 0.005, and that of the wrong lineages from 0.009 to 0.004.

**Mixing made the compositions agree.** The next consortium still lost 0.033 in coverage with a third of the RNA. Mixed tumours are
homogeneous, so the typical difference of the compositions fell from 1.3 to 0.35, and an ordinary myeloid population of 4% counted as a missing subtype
for some secrets. That term is now omitted if a dataset has a mixed lineage, which the final summary says in one bit. Three consortia with new secrets
then lost at most 0.014, 0.007 and 0.006 in coverage, 0.016, 0.014 and 0.013 in lineage accuracy, and 0.06 in the worst CD4 correlation. A later one lost 0.007 and 0.014.

The mean loss stays. These are coverage / right / wrong lineage of `mibi_breast` with all of the RNA, over four to six draws of 97% of its cells.

| Variant | Result |
|---|---|
| No floor | 0.924 / 0.806 / 0.119 |
| The floor, before these fixes | 0.924 / 0.788 / 0.136; one run of six fails |
| Without noise | 0.932 / 0.792 / 0.140 |
| And with axes that ignore the donors; that are fitted on all cells; without mixing | 0.927 / 0.789 / 0.138; 0.932 / 0.797 / 0.135; 0.927 / 0.795 / 0.131 |
| Cells calibrated without noise: on the shared populations; **on all** | 0.932 / 0.794 / 0.138; **0.920 / 0.789 / 0.131** |
| And a donor's share of a half; regions of 3 meta-cells; no centring; no donor penalty | Right: 0.792; 0.789; 0.785; 0.788 |
| And sharing regions from a fifth of mixable cells; mixing from 30% of a lineage | Right: 0.779; 0.776 |

Six parameters of the cells' choice each changed the loss by under 0.003. I expected the noise to cause it, but what binds is the floor itself:
a meta-cell of three donors is less pure, so its majority is right for 0.018 fewer cells, and a cell's candidates come from its meta-cell.

With a third of the RNA, the B cells of one donor stay local, and the partner's abstain. Offering them the unknown meta-cells gains 0.004 to 0.015 in coverage, but
in the smaller case all of it as wrong labels, so they keep abstaining. If the noise also hides the few NK cells, a partner that declares them loses 0.04.

## Stored datasets

The format version stays 3, since datasets without the fault have to stay usable. The field `lineage_floor` marks the new rules.
An earlier dataset has the fault if its stored calls show a lineage that it shares but would now keep local. The surplus of
a donor who has most of all cells does not count.

## The simulated cohort

Effects of each donor on every feature of every lineage reached the real share of local cells, but also erased the lineage
markers: four of five runs failed even without a floor. `carcinoma` applies them to the gene programs only.
