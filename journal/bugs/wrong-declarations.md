# A wrong declaration gave most cells a wrong lineage

**Found by** the accuracy benchmark, and reproduced by an independent test. With `epithelial` declared for RNA without epithelium, 60%
of the protein cells were matched with a few T cells that carry epithelial transcripts.

**Cause.** One likely population kept a declared lineage, and nothing compared a declaration with the detected lineages.

**Fix.** Preparation stores the *unconfirmed* and the *omitted* lineages, and the [verdict](../../docs/method.md#verdict) uses them.
Rarity alone would have failed the right declarations of the 20-fold shifts. An imitated lineage is also dim against the dataset's
best one. The limits were chosen on the cases of the table.

| Declaration | Runs over 25% wrong | The worst run | Succeed, of those with a shared lineage |
|---|---|---|---|
| One too many | 6.4% to 0% | 79% to 20% | 59% to 27% |
| One too few | 1.9% to 0.5% | 77% to 39% | 36% to 25% |
| Right | 0% | 20% | 59% to 54% |

The figures include the [link test](repeated-links.md) and the rule on [lineages without markers](lineage-without-marker.md), which
cause most of the new failures. These two checks fail 3 of the 197 right declarations.

The new fields change digests. A lost dataset of 0.3.0 must still return from its source, so `prepare_dataset` repeats the earlier calls
if it misses an expected digest (`tests/datasets/preparation/test_previous_release.py`).

**Test.** The tests on doublets and on an omitted lineage in `tests/method/test_lineage_checks.py`.

[Small omitted lineages](small-omitted-lineage.md) and [undeclared runs](undeclared-lineages.md) have their own fixes.
