# An undeclared run gave a third of the cells a wrong lineage

**Found by** the accuracy benchmark, on `mibi_breast` with 20 times fewer tumour cells at one site.

**Cause.** I expected the rarity to be the cause, and to have to refuse such runs. But the whole datasets had 33% wrong too. Both sites
had called the lineages, and an undeclared run used the calls only in its verdict.

**Fix.** The calls now guide every run. A meta-cell without a lineage at the partner permits all, because detection can miss one.
The table has the percentage of protein cells with a wrong lineage, for one seed.

| Rule | Whole | Few at the RNA site | Few at the protein site | Note |
|---|---|---|---|---|
| Before | 33 | 34 | 34 | |
| The meta-cells' calls | 16 | 15 | 30 | |
| The same without the support's lineage deficit | 16 | 22 | 30 | Runs without a lineage succeed with up to 78% wrong |
| The meta-cells' and the cells' calls (chosen) | 11 | 11 | 21 | Declared: 11 whole, and 20 in the last case |

The cells' calls cost 0.014 of accuracy on simulated blood, where hardly any lineage is wrong. An undeclared dataset therefore gets them only
if it has epithelial or stromal cells.

**Test.** The two tests on an undeclared small tumour in `tests/method/test_lineage_checks.py`.

**Cost.** Undeclared runs now also share the losses of declared ones: accuracy falls by 0.025 on `mimitou_shifted` and on simulated images,
while the mean of the real datasets rises by 0.018. About a tenth of an image's
cells stay unmatched. Without a declaration, much of a lineage that is 20 times rarer at the partner still stays unmatched.
