# Reordering a file's rows changed transferred labels

**Found by** an independent test of determinism.

**Symptom.** Reversing the protein rows of `mibi_dcis` changed 16 labels and nearly all label scores of the RNA cells.

**Cause.** Equal cells vote once. The first row among a donor's copies gave the vote, and any changed vote draws another subset of voters.

**Fix.** A donor's equal cells vote with their most frequent value, and with a missing one on a tie.

**Test.** `test_equal_cells_with_different_labels_vote_alike_in_any_order`.

**Cost.** Labelling a column also reads the cells' hashes.
