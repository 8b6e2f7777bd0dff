# Three explanations in the report were false

Found by an independent test of the pages in a browser. Only the last round was said to jump, a pivot cell's definition
lacked that it chooses its own pair, and a removal was said to outdate exports.

**Cause.** The texts ignored the growing sample and the cells' own choices, and one sentence served both kinds of
notice.

**Fix.** The texts are corrected. Only the sites with a withdrawal are named as having outdated exports.

**Test.** `test_only_a_withdrawal_is_said_to_outdate_exports` and
`test_explanations_allow_for_growing_samples_and_define_a_pivot_cell_fully`.
