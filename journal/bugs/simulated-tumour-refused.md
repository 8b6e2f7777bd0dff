# The correctly declared simulated tumour was refused

**Found by** the accuracy benchmark, as a regression of the [check of declarations](wrong-declarations.md). With the donor floor, biology 3
failed with 20,000 and with 1,000,000 cells.

**Cause.** Its B cells are 31% of the RNA site's shared meta-cells, and under 4% of the protein site's. They have 0.72 to 0.74 of the best
ratio, and a rare lineage needed 0.75.

**Fix.** For protein, it needs 0.7. That changes no verdict among the 197 cases with one lineage too many.

**Test.** `test_the_few_b_cells_of_a_simulated_tumour_are_confirmed` in `tests/method/test_lineage_checks.py`.

**Cost.** Two more of about 60 [imitated lineages](dim-declared-lineage.md) count as confirmed, both in one image with a low contrast.
