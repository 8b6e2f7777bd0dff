# Traces of a lineage, unchecked runs and unknown meta-cells

Three faults of release 0.4.0 were seen on data that the project does not have, so `make accuracy ARGS="traces dim-markers"` builds their kind
from the public pairs. A run is *wrong* if it succeeds with over 25% of a site's cells in a wrong lineage. All figures are of one seed.

## Traces

**Problem.** One site has 1% or 3% stray cells or doublets of a lineage that is half of the other site. The trace made the lineage common,
and took up to 59% of the partner's cells.

| Declaration | Runs | Wrong | Succeed | Held out: runs | Wrong | Succeed |
|---|---|---|---|---|---|---|
| None | 224 | 23 → 3 | 95 → 9 | 114 | 8 → 1 | 40 → 5 |
| Right: without the traces | 224 | 7 → 3 | 181 → 180 | 114 | 1 → 0 | 100 → 96 |
| With the traces | 224 | 21 → 15 | 110 → 75 | 114 | 16 → 11 | 59 → 51 |

The held-out runs pair seven protein datasets with the RNA of other studies, with 2% traces, shares of 35% and 60%, and other seeds. No limit
was changed because of them. Unmodified, the ten pairs and those seven succeed as before, and mean accuracy changes by under 0.001.

**Choice.** Each rule only refuses a run or leaves cells unmatched.

1. In an undeclared run, a lineage that is 12 times rarer at the partner counts as missing.
2. A lineage that is six times rarer needs a support of 0.82 to escape doubt. In a declared run, the partner must also have at most 5% of it.
3. If a large lineage is missing, a protein meta-cell is left out if its own mean permits that lineage. This alone takes the right declarations
   from 7 wrong runs to 3, and the wrong protein cells of those three from 8% to 5%.

| Also tried | Result |
|---|---|
| One limit on the ratio of the shares | I expected that to suffice. But `mibi_dcis` has 27% T cells in RNA and 3.6% in protein, and matches them correctly, while wrong runs begin at a ratio of 7 |
| A grid of limits on the ratio and the similarity together | Without failing a real pair, at least 6 of 26 undeclared and 16 of 28 declared wrong runs remain |
| Rule 2 for every declared lineage | It stops one more wrong run, but also refuses sorted B or NK cells against whole blood: 8 of 77 correct runs of `overlap` fail, instead of 1 |
| Rule 3 with the population's mean | No wrong run fewer |
| Rule 3 from a quarter of the best ratio on, instead of half | 2 wrong runs remain, but a simulated suspension keeps 75% of the cells of its common lineages, instead of over 85% |
| Rule 3 from the calls of the meta-cell's single cells | It would find a third to 0.6 of the wrong partners, but what leaves a site must depend only on means that meet the floors |

**Left.**

- The three undeclared runs are of `mimitou` without its T clusters. A fifth of the remaining protein meta-cells have CD3 and CD2, and neither CD56 nor
  CD16, so they are T cells with a wrong label, and the matching is probably right. They stay in the benchmark.
- The three declared runs are of `mibi_breast` with its T cells enriched to half. A third of those are in populations with another call, and mostly
  their own markers agree with that call. The traces play no part.
- The held-out run has stroma seven times rarer at the protein site, with a quarter of the RNA cells: the proportions of the T cells of `mibi_dcis`.
- Doublets that a steward declares as a lineage mostly pass. Their support reaches 0.87, and true rare lineages begin at 0.5. `site prepare` now says not to declare traces.

`tests/method/test_misleading_calls.py` has expected failures for the second and the last.

## A check that cannot run

**Problem.** An undeclared run with over 35% unknown meta-cells succeeded with a warning, and could be mostly wrong.

**Choice.** It is inconclusive, since a declaration is the remedy. With dim markers, wrong undeclared runs fall from 4 of 108 to 2, and the worst from 84% to
34%, although it is the rule on traces that stops those two. The two that remain have 22% unknown meta-cells, and the
unmodified spleen 24% with the same similarity, so no lower limit separates them.

A dataset that declares `none`, or has no feature of any lineage, is exempt: no declaration could make the check run, and `codex_pancreas` with its 15
genes would fail. Such a run keeps its warning, and can be wrong. With 20 times fewer exocrine protein cells, that pair gives 42% a wrong lineage; 0.4.0
refused it only because it misread the subset's value scale.

## Unknown meta-cells

**Problem.** An unknown meta-cell permitted every lineage. With a third of the RNA of `mibi_dcis` under the donor floor, such meta-cells were 1% of the
cells, and took 13% of the B cells and 19% of the T cells of `mibi_breast`.

| An unknown partner has | Those B and T cells | Declared real pairs: accuracy, macro recall, wrong lineage |
|---|---|---|
| Every lineage | 13%, 19% | 0.780, 0.689, 0.044 |
| No lineage | | 0.779, 0.682, 0.042 |
| The lineages that the tables can miss (chosen) | Under 3%, 10% | 0.779, 0.686, 0.042 |
| The same for the bias alone, without the check of a cell's markers | 7%, 15% | |

The last column is the mean of three seeds. The cost is in the spleen, whose pDCs are unknown in RNA and look like B or T cells in the image: about half
now stay unmatched under a myeloid filter. Letting the meta-cell decide instead of the cell's markers saved none of them.
