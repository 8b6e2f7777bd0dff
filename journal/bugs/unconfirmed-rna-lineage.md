# A large RNA lineage was unconfirmed beside a brighter one

**Found by** an independent test on real tissue, as a cost of the [check of declarations](wrong-declarations.md). Correctly declared RNA was
refused for having "no distinct population" of a lineage that has a quarter of the partner's meta-cells. 0.3.0 matched these datasets.

| RNA | Lineage | Its ratio | The best ratio |
|---|---|---|---|
| `cytof_marrow` | progenitor | 1.8 | 5.1 |
| Patient CID4535 of `mibi_dcis` | T, B and myeloid | 1.7 to 2.3 | 5.0 |
| Its other patients under the donor floor, with 3 of 8 site secrets | T | 2.0 to 2.6 | 4.8 to 5.1 |

**Cause.** Confirmation needed 0.55 of the dataset's best ratio, or a ratio of 3.5. It sees only shared populations, and the donor floor keeps
about 90% of the T cells local.

**Fix.** I removed one lineage at a time from nine RNA datasets and from some of their donors, and still declared it. Doublets reach
ratios of 3.2 without being confirmed, but those with a ratio of 1.5 or more have at most 2.2% of the meta-cells. In RNA, a ratio of 1.5 therefore
now confirms a declared lineage with 5% of the meta-cells. That confirms no further imitation in these 126 cases. Epithelium is exempt,
because ambient transcripts imitate it in 11% of one donor's meta-cells.

**Test.** `test_a_large_rna_lineage_beside_a_brighter_one_is_confirmed` and
`test_the_t_cells_of_three_donors_are_confirmed_under_the_donor_floor` in `tests/method/test_lineage_checks.py`.

Dim lineages with 4%, such as the monocytes of `mimitou`, stayed unconfirmed. On further samples of six datasets, also without their largest lineage, imitations had
at most 2.9% of the meta-cells, and 11 of the 13 unconfirmed true lineages had 3.8% to 5%. The limit is now 3.5%.
The tests on a dim lineage and on the largest imitation have its two sides.

**Left.** A dim lineage under 3.5% stays unconfirmed, such as the B cells of CID4535. The first test has them as an expected failure.
