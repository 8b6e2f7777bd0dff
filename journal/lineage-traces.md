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

That left 21 wrong runs, so rule 2 was replaced.

## Distinct meta-cells

**Cause.** The share of a call overstated the lineage. Without its T clusters, a fifth of `mimitou` is still called T: those are monocytes and B cells
with a T cell attached, which I had taken for T cells with a wrong label. The populations that attracted the partner mostly had ratios of 1.1 to 3.3,
or permitted two lineages, while real rare ones had 4.5 to 6.7.

**Choice.** Two refusals in round 0, which change no matching.

1. 30% of a site is of lineages whose *distinct* meta-cells are 12 times rarer at the partner. Shares are among the meta-cells that take part,
   so a sorted file needs no exception. The limit on the support and its three parameters are deleted. A lineage that is called for 0.43 of the
   partner's share is exempt. That margin is thin: wrong runs reach 0.415, and two rescaled real panels have 0.45 and 0.49.
2. 30% of a declared image is lymphocytes that the partner lacks. With half T cells, `mibi_breast` calls only a third, and the others hide in
   their neighbours' populations.

| Runs: wrong, succeed | 0.4.0 | With the limit on the support | Now |
|---|---|---|---|
| `traces`, undeclared | 23, 95 | 3, 9 | 0, 0 |
| Declared without the traces | 7, 181 | 3, 180 | 0, 178 |
| Declared with them | 21, 110 | 15, 75 | 0, 16 |
| `overlap` | 0, 77 | 1, 73 | 0, 73 |
| `undeclared` | 0, 34 | 1, 26 | 0, 27 |

The limits were chosen on these runs, and the worst that succeeds has 24.9% in a wrong lineage.

| Also tried | Result |
|---|---|
| A ratio of 24 instead of 12 | 5 wrong runs declared with their traces, against 2, before rule 2 |
| The flow between the final populations instead of the calls | 4 to 6 of those, and up to 4 undeclared |
| Leave unmatched whatever chooses an indistinct population with 5 times its share | 21 wrong runs fall to 8 or 6 without a refusal, but the real pairs lose 0.007 to 0.029 in accuracy |
| The same for a lineage with 10 times its distinct share | `cytof_marrow` loses 0.17 |
| Rule 1 for the lymphocytes of a declared image too | It refused three single images of `mibi_breast` with 8% to 18% real T cells, of which one has no distinct meta-cell. A small cell among neighbours is a doublet by its markers, so its declaration decides |
| The same by their calls instead of their distinct meta-cells | It refused 7 runs of the `atlas` part, whose RNA of single patients has 15 times the T cells of an image |
| In an image, a quarter of the best ratio makes a meta-cell admixed | The worst image with half T cells falls only from 32% to 28%. Runs of `missing-lineage` then leave out 63% to 97% of their T cells |
| Instead of rule 2, refuse if most meta-cells of a common lineage are left out | It separated the real runs, so I kept it until the simulations ran: it refused all 15 of `missing-lineage`. Without the lower limit, wrong runs have 52% or less and right ones up to 70% |

**Successes of 0.4.0 that are refused.** All were at most 19% wrong, and `--accept-inconclusive` or a declaration returns them.

| Runs | Why no rule wins them back |
|---|---|
| A lineage reduced 20-fold: two declared, three undeclared | They are the experiment of `traces` with real strays. `cytof_blood` has 0.9% distinct T cells, and wrong runs have up to 3.9% |
| Undeclared, with a large lineage removed: three | Only traces of it are called, as in the wrong runs |
| `cytof_marrow` against sorted B or myeloid cells | Its panel has no pan marker of NK cells, which is the case that matched a fifth of a tumour |
| Undeclared monocytes of `teaseq`; sorted B cells of the spleen | The lineage check cannot run; the link test gives p = 0.009 |

Rule 1 also refuses runs of the `atlas` part, which took no part in the choice: one patient's RNA with very little epithelium, and images with little stroma.

**Left.** In `mibi_dcis`, a dim cell with a tumour cell attached has keratins and nothing else. With 3% of such doublets, 3.6% to 3.9% of the meta-cells are distinct,
so the ratio is 11.5 to 13.3 and the run can pass. Real lineages that 0.4.0 matched rightly have 9.4 to 10.3. `tests/method/test_misleading_calls.py` has that expected failure.

## A check that cannot run

**Problem.** An undeclared run with over 35% unknown meta-cells succeeded with a warning, and could be mostly wrong.

**Choice.** It is inconclusive, since a declaration is the remedy. With dim markers, wrong undeclared runs fall from 4 of 108 to 2, and the worst from 84% to
34%, although it is the rule on traces that stops those two. The two that remain have 22% unknown meta-cells, and the
unmodified spleen 24% with the same similarity, so no lower limit separates them.

A dataset that declares `none`, or has no feature of any lineage, is exempt: no declaration could make the check run, and `codex_pancreas` with its 15
genes would fail. Such a run keeps its warning. With 20 times fewer exocrine protein cells, that pair gave 42% a wrong lineage; 0.4.0
refused it only because it misread the subset's value scale. The links are then the only check, so their structure must reach 5 instead of 3.6.

| Eight draws of 95% of the cells, with exocrine cells at | Structure | Wrong lineage in the runs that succeeded |
|---|---|---|
| Their full rate | 5.4 to 6.5 | 2% to 6% |
| 0.3 | 4.4 to 7.2 | 13% and 21%, which still pass |
| 0.1 or 0.05 | 3.2 to 4.5 | 25%, 26% and 41% |

The doubtful share does not separate them (0.19 in a right run, 0.12 in a wrong one). The second generator, which has no lineage genes, has 8.5 or more.

## Further attempts

`experiments/lineage_rules.py` tries rules without a new limit against the two cases that remain. The counts are of the benchmark's succeeded runs, with one seed.

| A dim lineage in an undeclared run: 34% and 35% wrong | Those two runs | Cost |
|---|---|---|
| Refuse if a tenth is unknown, and both sites lack a lineage whose pan marker the panel has | Refused | So are the unmodified spleen and `mibi_dcis`, and two pairs of sorted B cells without any error |
| Leave unknown protein meta-cells unmatched | 12% and 14% wrong | Accuracy falls by 0.02 to 0.08 in the four tissues |
| Scale each marker by its own maximum alone, so that a dim one counts in full | Refused | So is the unmodified `cytof_marrow`; declared, it loses 0.15, and `teaseq` 0.04 |
| **Warn if a tenth of a site is unknown** | Warned | No matching changes. 17 of 81 undeclared runs get the warning, and 10 of those are over 10% wrong. Of the other 64, 9 are, by at most 20% |

Of eight draws of `mibi_dcis` with 3% or 5% tumour doublets that are declared as epithelium, five succeed, with 47% of the RNA cells in a wrong lineage.

| Declared doublets | Of those five | Cost |
|---|---|---|
| A declared lineage that the undeclared calls do not detect is unconfirmed | Three are undetected | It refuses 26 of 555 declared runs that are at most 17% wrong, among them eight simulated tissues |
| Declared runs subtract the lineage deficit from the support too | None changes | None on the real pairs |
| Scale each marker by its own maximum alone | All eight succeed | As above |

A cell with a tumour cell attached and a rare, real tumour have the same markers, and only the declaration tells them apart. Both expected failures stay.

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
